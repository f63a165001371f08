# A change of leader starts a rescue again

**Found by** the test pass on the last fixes to the core. `dd8ab6c7` does the same.

**How it showed.** A shard needed 14 s of a notice of 25 s. The leader got SIGTERM after 12 s, and the agent stopped at 25 s with the only copy. With a follower restarted in its place, the agent stopped after 14 s and nothing was lost.

**Cause.** Both tasks threw a stream away when they lost their leader, and the next leader knew nothing of it.

**Fix.** Both keep what they have, and the next stream of the shard goes on from there ([the design](../resuming-a-copy.md)). The sender tells the new leader where the shard was going.
That leader sends it to the same task, and holds the workspace's steps back until it has arrived. An agent whose shards have set out now waits for a leader until its notice ends, where it waited 3 s.

**Test.** `tests/chaos/interrupted_rescue.py`, the worker's `task/resume_tests.rs`, and `a_new_leader_goes_on_with_a_rescue_where_it_was_going_before_any_step_or_move` in the coordinator's `tests/notices.rs`.

**Cost.** Steps wait for the rest of an interrupted rescue, even if there was time to spare. A shard that is being copied has one more bitmap. Protocol 13 gains a report and a field, which `dd8ab6c7` skips. If either machine runs that release, the copy starts again.
