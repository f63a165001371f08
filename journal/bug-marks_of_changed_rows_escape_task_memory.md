# A shard's marks of changed rows are not counted

**How it showed.** A shard of 115 million booleans that is written and saved a few times takes a task of 128 MiB far past its limit.

**Cause.** A shard keeps up to six bitmaps of its rows, and a save makes three more. That is about a byte a row, which matters only if rows are narrow.

**Still open.** Counting the bitmaps as old versions was considered and not done: they never shrink, so a job that runs today would fail for good after
its third save. They must be counted when a shard is placed, which moves shards that existing workspaces hold, or be stored sparsely.

**Test.** `test_the_marks_of_a_shards_changed_rows_are_counted`, in `tests/cluster/test_memory_accounts.py`, is expected to fail.
