# `StepwiseStalled` misses a total stall

**How it showed.** Found by the independent test pass on leads. With the store away after a rollback, `steps_pending` was 0 for 155 s.

**Cause.** The steps had been answered, but the answers were withheld for want of a witness. After 25 s the client reconnected, and was turned away again and again.

**Fix.** During a fault, any waiting call, withheld answer or refused session counts as pending. The alert looks back 45 s.

**Test.** `test_any_call_that_a_fault_holds_up_counts_as_pending` in `tests/cluster/test_operating.py`.
