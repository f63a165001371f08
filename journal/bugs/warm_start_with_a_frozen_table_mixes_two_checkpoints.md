# A model whose frozen part is made first is warm-started from two different checkpoints

**Found** at `dd8ab6c7`, by the independent test pass on the client.

**How it showed.** A frozen table and its head came from two checkpoints.

**Cause.** Only trainable variables fixed the checkpoint, and a name was resolved at each compile.

**Fix.** Every variable that is not another's state fixes it. If a name stands for another checkpoint, and this graph did not see it move, a whole model is refused, and a single variable takes what it asks for.

**Test.** `test_a_model_starts_from_one_checkpoint_whichever_part_comes_first`, and the next, in `tests/cluster/test_table_kinds.py`.
