# Pinned versions took memory that nothing counted

**How it showed.** Each save that waited took another 90 MB of a task that held 430 million booleans, however few rows had changed. Reads that pin did
the same. With 100 pins, a write of 4 MB was also copied 100 times before anything looked at the memory.

**Cause.** A snapshot had marks and a block for every row up to the highest written, and counted only the values that it kept. Snapshots grow when a
write is folded, which is after it has committed and cannot be refused.

**Fix.** A block has its own marks, and is made when it first keeps a row. `Snapshot::bytes` counts the table, the blocks and whole chunks. A write
first reserves what each snapshot beyond the first two may need for it, and is refused if that has no room. A version that is pinned but
not yet folded is not a snapshot, so [its fold reserves for it](pins_behind_a_staged_write_escape_task_memory.md). The shard's own marks are [another matter](marks_of_changed_rows_escape_task_memory.md).

**Test.** `test_a_pinned_version_takes_memory_for_the_rows_that_it_keeps` and `test_a_write_is_charged_for_the_copy_that_each_pinned_version_takes`,
in `tests/cluster/test_memory_accounts.py`.

**Cost.** Folding a row follows one more pointer. Old versions count for more, so they are spilled a little sooner.
