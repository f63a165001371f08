# A copy passes its owner's limits

**Found by** the test pass on the core and the operator's tools, at `4fbad071`.

**How it showed.** `store copy` took a user past `store_bytes` or `workspaces`, after which that user's own calls were refused.

**Cause.** The command checked only the memory quotas.

**Fix.** It checks those two as well, by the leader's own rule for a limit.

**Cost.** Each copy reads the newest manifest of every workspace in the store, as one under a quota did.

**Test.** `test_a_copy_that_would_pass_a_limit_is_refused`, in `tests/cluster/test_copies_and_limits.py`.
