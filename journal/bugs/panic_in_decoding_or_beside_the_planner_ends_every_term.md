# A panic in decoding, or beside the planner, ends one term after another

**How it showed.** By reading [the fix that bars users](one_request_can_stop_each_leader_in_turn.md), and then in tests that stand in for such a bug. No request is known that sets one off.

**Cause.** A panic in a client's link or on a planner's thread ends the leader's term and names nobody, so the request is sent again for ever. Only large requests were decoded where a panic is caught. And only the planner itself
was guarded, and not the work that prepares its input and checks its result. A thread that panicked there also kept its place among the planners for good.

**Fix.** A message whose decoding panics is malformed, which ends only its connection. A panic anywhere in a search for a plan fails that step with `PlacementError`.

**Test.** `a_message_whose_decoding_panics_costs_only_its_connection`, in the transport's `tests/connections.rs`, and `a_panic_outside_the_planner_itself_fails_only_its_step`, in the coordinator's `planner/job.rs`.
