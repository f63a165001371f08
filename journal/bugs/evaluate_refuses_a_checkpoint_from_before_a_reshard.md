# `evaluate` refuses a checkpoint from before a reshard

**Found by** the second test pass on the clients. It is in `dd8ab6c7`.

**How it showed.** `sw.evaluate(checkpoint=...)` raised `GraphError`, and advised a reshard that had been made already.

**Cause.** The evaluation's fork had the checkpoint's shards, and the step declares the workspace's.

**Fix.** That fork is sharded as the workspace now is.

**Test.** `test_a_checkpoint_from_before_a_reshard_can_be_evaluated` in `tests/client/test_evaluate_beside_changes.py`.

**Cost.** One more request.
