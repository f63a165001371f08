# Drains fail a long step after one brief silence

**How it showed.** With real processes, the agents were frozen once for 0.7 s beside a step of 15 s, and an operator then drained one machine after another. At the fifth drain the step got `Unavailable`.
Without the freeze it outlasted six drains, in each of three runs.

**Cause.** [A drain's restart is charged to a step that a silence has held up in the last 40 s](bug-drains_put_off_the_error_of_a_stalled_step.md), however brief that silence was.

**Still open.** No fix has been tried. To make those restarts free again would bring back errors that come minutes late, which is worse. A least length for the silences may serve both.

**Test.** `a_long_step_outlasts_one_drain_after_another_after_one_brief_freeze`, in the coordinator's `tests/stalls.rs`, is expected to fail.
