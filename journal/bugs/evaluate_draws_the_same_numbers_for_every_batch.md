# An evaluation draws the same numbers for every batch

**Found by** the test pass on the clients. `dd8ab6c7` has it too.

**How it showed.** A step sampled negatives with `counter=data.position`. `sw.evaluate` gave an AUC of 0.747, and plain steps over the same files 0.500.

**Cause.** It fed the index of the batch to read. Every other use of the position got the workspace's value, which stays put.

**Fix.** The position is fed the same index. So the refusal to feed a variable has moved from the pruner to `build_step`, which knows a dataset's position.

**Test.** `tests/client/test_evaluate_positions.py`.

**Cost.** The step is pruned once more.
