# A shard's marks of changed rows are not counted

**How it showed.** A shard of 115 million booleans that is written and saved a few times takes a task of 128 MiB far past its limit.

**Cause.** A shard keeps up to six bitmaps of its rows, and a save makes three more. That is about a byte a row, which matters only if rows are narrow.

**Fix.** In a shard of over 4,096 rows, rows narrower than 8 bytes share a mark, so each stands for 8 bytes or more. A mark only ever meant that a row
may have changed. All of a shard's bitmaps then take about an eighth of it at most, however it is written. They are bounded and not charged: they never
shrink, so charging them would fail a job for good after its third save, and its neighbours with it.

**Test.** `test_the_marks_of_a_shards_changed_rows_are_counted` and `test_narrow_rows_that_share_their_marks_are_saved_cut_and_moved_exactly`, in
`tests/cluster/test_memory_accounts.py`, and the property test in `crates/shard/src/changes.rs`.

**Cost.** A save or a copy of such a shard also takes the neighbours of each changed row: one for rows of 4 bytes, and seven for booleans. The marks
that go with a copy have changed in the protocol.
