# The room of a table with billions of rows was counted wrongly, in both directions

**How it showed.** A warm start of a table by key from 2^20 rows to 2^31 was not refused, and began to write 128 GiB to the store. And once a step had failed for outgrowing its task, even a few new keys were refused.

**Cause.** The leader knew that such a copy stores every row, but the planner went by the step's graph, where the table was still elastic and empty. An undo put a new row's first value back in its slot, and kept the slot.

**Fix.** A variable that was to be elastic, and cannot be, is declared as full. Slots are given in order and writes are undone in the opposite order, so an undo frees those of its own write.

**Test.** Two in `test_unwritten_rows.py`, and the elastic shard's in `shard/src/layer/tests.rs`.
