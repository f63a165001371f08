# One drain after another failed a long step

**How it showed.** With real processes and no fault, an operator drained each machine in turn, as for a rolling upgrade, beside a step of 15 s. At the fifth drain the step got `Unavailable`, and was told of one
failure after another.

**Cause.** A drain ends the epoch up to three times, and the running steps [were charged with that](../one-account-of-stalls.md) as with a fault. [A move waits for such a step](one_move_after_another_fails_a_long_step.md),
but a drain must not: its machine may be about to go, and any user can run a step that never ends.

**Fix.** A restart for a drain is not charged to a step. Two limits keep its wait finite. Once it has been restarted eight times for each machine of the cluster, drains count as before. So does the restart before
a copy's last pass, if a stream has failed since copies were last made. [Nor is a restart free for a step that silences are holding up](drains_put_off_the_error_of_a_stalled_step.md).

**Test.** `a_long_step_outlasts_one_drain_after_another_and_holds_none_up` and the three tests after it, in the coordinator's `tests/stalls/drains.rs`.

**Cost.** A step that is longer than the time between two drains now waits until they are over, where it used to fail.
