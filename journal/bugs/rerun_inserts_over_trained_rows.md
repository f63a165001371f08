# A program that was run again inserted its vectors over the trained ones

**How it showed.** A named run called `insert` and then `sw.fit`. Run again, `fit` skipped the batches that had committed, and `insert` ran afresh. The training of every inserted key was lost in silence.

**Cause.** `insert` ran steps with made-up keys, and took none of the user's.

**Fix.** In a named run its steps' keys come of the table's identity, the set of keys, and how often the session has finished inserting that set. The rows are left out on purpose. Vectors that differ from run to run then raise `KeyConflict`, where they would
have wiped the training. `key=` is for a later session that means to replace them.

**Test.** `test_trained_vectors.py::test_a_named_run_makes_each_insertion_once`.
