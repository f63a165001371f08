# A full save across a change of leader needs the older history

**Found by** the test pass on the last fixes. It is what was left of [the history that a full save writes again](full_save_needs_the_older_files_of_history.md).

**How it showed.** The leader restarted after a full save's parts and before its history. The next confirmed the save, which still needed a damaged file.

**Cause.** Only the first leader knew that the history was still to be written.

**Fix.** A full save that is sent again has the history written afresh before its answer. One that has its parts also keeps waiting for that when another full save begins.

**Cost.** Each repeat of a full save writes the history once more.

**Test.** `test_nor_does_one_whose_leader_changes_before_its_history_is_written`, in `tests/cluster/test_damaged_records.py`.
