# One change of leader fails a step that waits for its turn

**Found by** [the fifteenth check of the promises](../promise-check-15.md), at `4fbad071`. `dd8ab6c7` has it too.

**How it showed.** In a record with long steps, a session's steps failed 25 s after the last fault. In the smallest case six sessions each submit one long step, and memory lets four run at once.
The leader is killed 11 s after they connected, and is replaced in a second. The two that wait fail 14 s later. That happened in 3 runs of 3, and not with no kill, or with a kill after 14 s.

**Cause.** Two charges added up to more than the client's 20 s, though the step had no work undone and waited for no recovery:

- `Account::note_link_lost`, in the client, charges the whole life of a connection of under 12 s as a short attempt.
- `Accounts::note_wait_for_turn`, in the leader, charged the first 10 s of any wait for a turn as an outage, though the steps ahead are running. It took that back only after 15 s.

`timing.rs` asserts that neither fails a call by itself, but says nothing of their sum.

**Fix.** At the start of a term, a wait for a turn is charged only when a fault undoes the work ahead of it within 15 s, and then as before. If the term itself ends that soon, the client charges the connection's life.
So one change of leader makes only the first charge, as it does for a running step.

**Weighed, and not built.** Every wait for a turn could be charged only at the next fault. But under faults that keep coming the error would then be up to 5 s later, and close to the bound.

**Test.** The coordinator's `a_wait_for_a_turn_under_a_new_leader_is_a_stall_only_if_another_fault_soon_follows`. The case on real processes passes too, but is no test, since a slow election would fail it.

**Cost.** If the leader changes every 12 to 15 s, a waiting step fails when a running one would, which is one change later than before.
