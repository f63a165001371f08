# One change of leader fails a step that waits for its turn

**Still open.** (other) If the leader changes 10 to 12 s after a session has connected, its step that is waiting for a turn behind other sessions' long steps can raise `OutcomeUnknown`. Submit it again under its key.

**Found by** [the fifteenth check of the promises](../promise-check-15.md), at `4fbad071`. `dd8ab6c7` has it too.

**How it showed.** In a record with long steps, a session's steps failed 25 s after the last fault. In the smallest case six sessions each submit one long step, and memory lets four run at once.
The leader is killed 11 s after they connected, and is replaced in a second. The two that wait fail 14 s later. That happened in 3 runs of 3, and not with no kill, or with a kill after 14 s.

**Cause.** Two charges add up to more than the client's 20 s, though the step had no work undone and waited for no recovery:

- `Account::note_link_lost`, in the client, charges the whole life of a connection of under 12 s as a short attempt.
- `Accounts::note_wait_for_turn`, in the leader, charges the first 10 s of any wait for a turn as an outage, though the steps ahead are running. It takes that back only after 15 s.

`timing.rs` asserts that neither fails a call by itself, but says nothing of their sum.

**No fix was tried.** Each charge also serves the 30 s bound, under faults that keep coming.

**Test.** `test_a_step_that_waits_for_its_turn_outlasts_one_change_of_leader`, in `tests/open_bugs/test_open_turns_after_a_failover.py`.
