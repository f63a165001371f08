# A full save needs the older files of history

**Found by** the test pass on the core and the operator's tools, at `4fbad071`.

**How it showed.** A bit flipped in an old file of history. `save(full=True)` returned, and the log was lost before a scrub came round. The workspace was refused.

**Cause.** A full save wrote the rows again, but not the history or the indexes.

**Fix.** While a full save is unfinished, the leader forgets every such file that is older than it, and so writes it again from the log.

**Cost.** Each full save writes the whole history. Other saves are confirmed only after that.

**Test.** `test_a_full_save_needs_no_older_file_of_history`, in `tests/cluster/test_damaged_records.py`.
