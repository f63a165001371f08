# A client that was paused blames the cluster

**How it showed.** A program was stopped for half a minute with a step in flight. When it went on, the step raised `OutcomeUnknown`, or another call said that no leader had answered or that the cluster had met one fault after another. The cluster had met none.

**Cause.** Time counts against a call unless a leader vouches for it, and a client that is not running asks none.

**Fix.** The client's clock counts a gap between two of its ticks as a second at most, as the leader's does (`client::driver::clock`). Uploads go by the same clock. The program then finds its answers, or connects again.

**Test.** `test_a_client_that_is_paused_for_longer_than_its_patience_goes_on`, in `tests/client/test_leaders.py`.
