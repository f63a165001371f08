# A step waited without limit for a freezing machine to take up its plan

**How it showed.** In seed 994000643 of the simulator's `relapses`, a machine ran for a few milliseconds every 2 s. A step with an empty batch waited 31 s to be launched, and was charged nothing.

**Cause.** A running step was [stalled](../one-account-of-stalls.md) while any machine of its plan was silent, but a queued one only if it needed rows from there. Yet no step is launched until all of its
plan's machines have answered, whether they hold its rows or only compute for it.

**Fix.** A step that waits for its plan's machines is stalled while one of them is silent, unless a large load is under way.

**Test.** `a_step_fails_in_time_while_a_machine_that_keeps_freezing_has_yet_to_take_up_its_plan`, in the coordinator's `tests/stalls/silences.rs`.
