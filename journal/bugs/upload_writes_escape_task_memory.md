# Writes of an upload took memory that nothing counted

**How it showed.** One step with 5,000 writes of the same part of 1 MB took a task of 512 MiB past 3 GB. So did a part of 112 bytes that claimed
400 million empty rows.

**Cause.** A write's buffer was charged only once it had been filled. A range of rows was turned into a list of ids before its piece was checked.

**Fix.** The buffer is charged to the step's user when it is made. Once one is refused, the step's other buffers are freed and no more are made. A
piece is checked first, and its ids are written straight into the buffer.

**Test.** `test_many_writes_of_one_part_are_counted_before_they_are_read` and `test_a_part_of_empty_rows_is_refused_before_its_ids_are_listed`, in
`tests/cluster/test_memory_accounts.py`.
