# Copies of other workspaces fail a long step

**Found by** the test pass on the fixes of the store, at `e809cd72`, which caused it.

**How it showed.** Three workspaces were copied in, 12 s apart, and nobody used them. Another workspace's long step raised `OutcomeUnknown`.

**Cause.** The leader handed over for each copy that its audit found, and each handover restarted the step.

**Fix.** It hands over only for a copy that a client opens or starts from.

**Test.** `test_a_copy_that_nobody_uses_disturbs_no_leader`, in `tests/cluster/test_copies_and_namesakes.py`.
