# A drop behind a stalled step ends late

**How it showed.** In seed 410162999 of the simulator's `relapses`, a machine ran for only a moment every two seconds. The drop of a variable ended unconfirmed after 30.2 s.

**Cause.** A drop [gives way to another session's step](drops_of_its_own_variable_wear_a_long_step_out.md) that has been restarted again and again. That wait was charged with nothing, even while the step was stalled.
The same went for a reshard.

**Fix.** A drop or a reshard that gives way is stalled while all the restarted steps ahead of it are.

**Test.** `a_drop_is_stalled_while_the_step_that_it_waits_for_is`, and
`a_reshard_is_stalled_while_the_step_that_it_waits_for_is_and_is_not_refused_for_that`, in the coordinator's `tests/stalls`. The seed passes too.

**Cost.** None.
