# Drains put off the error of a stalled step

**How it showed.** In scripted runs of the coordinator, a machine kept freezing, or a link kept stalling, while one machine after another was drained and let back. A step got its error after 38 to 130 s, or had none
after 200 s. Without the drains it had one within 25 s.

**Cause.** [A drain's restarts had been made free](one_drain_after_another_fails_a_long_step.md). Each drain took the shard off the failing machine, or brought it back. The step lost every attempt, but was charged only
with its silences, which count for 40 s and so never added up.

**Fix.** A drain's restart is charged like any other to a step that a silence has held up in the last 40 s, if [the silences would have failed it where it was](drains_fail_a_long_step_beside_silences_that_it_would_outlast.md).

**Test.** `drains_do_not_put_off_the_error_of_a_step_whose_machine_or_link_keeps_stalling`, in the coordinator's `tests/stalls/drains.rs`.

**Cost.** At first [a series of drains could fail a long step](drains_fail_a_long_step_after_one_brief_silence.md) within 40 s of a silence, even if that was over.
