# A failed full save on a full store stops its workspace

**Found by** the test pass on the fixes to the store, at `bff728ca`. It came with [the history that a full save writes again](full_save_needs_the_older_files_of_history.md).

**How it showed.** A full save failed on a store with 100 kB left. Then no step ran, no checkpoint could be released and no session opened.

**Cause.** The leader had given the old files of history up first, and no manifest could follow until the new ones fitted.

**Fix.** Each old file stays in use until its successor has been written. If that fails, only the saves that are waiting do.

**Test.** `test_a_store_with_no_room_for_the_history_fails_only_the_full_save`, in `tests/cluster/test_damaged_records.py`.
