# `up` after a kill finds its address in use

**Found by** the test pass on the operator's tools.

**How it showed.** `stepwise up` was killed and started again at once. It was refused 6 times in 15.

**Cause.** The folder's lock ends with the supervisor, a moment before its masters do.

**Fix.** It waits up to 5 s for a port that the folder has had before.

**Test.** `test_up_waits_for_the_port_of_a_master_that_is_still_dying` in `tests/client/test_local.py`.

**Cost.** The refusal comes 5 s later if the port is really taken.
