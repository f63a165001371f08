# Drains fail a long step beside silences that it would outlast

**How it showed.** In scripted runs of the coordinator, the machine of a step of a minute was silent for a fifth of the time. The step outlasted that, but got `Unavailable` after 36 s if machines were drained too.
So did a step that had met one freeze of 0.8 s, while a task hung that it had never waited for. `docs/promises.md` had gained a sentence that called both a fault.

**Cause.** [A drain's restarts were charged](drains_fail_a_long_step_after_one_brief_silence.md) once any of the workspace's machines had been silent for 8 s of 40. A step itself is allowed 19 s, and only its own machines count.

**Fix.** The leader remembers each route on which a silence has held a step up, and goes on adding up that route's silences after the step has left it. Drains are charged only if those reach the 19 s at which
the step would have failed there. The sentence is gone from the list of stalls.

**Test.** `a_long_step_outlasts_drains_beside_silences_that_it_would_outlast_without_them` and the test after it, in the coordinator's `tests/stalls/drains.rs`.

**Cost.** None measured. A step on a machine that is silent for less than half of the time now waits until the drains are over, as any other does.
