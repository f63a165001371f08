# A fault during a commit was blamed on no step

**How it showed.** If a machine died while a commit was on its way to the masters' disks, `slow_steps()` and the dashboard never named it. Nor did they if the
client took over a second to acknowledge the loss. Two tests failed by chance for that: `test_it_answers_its_four_questions_while_a_machine_and_then_the_leader_die`
and `test_a_rollback_is_charged_to_the_first_step_after_it`.

**Cause.** `SlowSteps::note_durable` looked for a fault only from the last answer on, while the answered step had looked only before its launch. It also forgot
the fault once no step had been pending for a second.

**Fix.** It looks from the last answered step's launch. A fault that held steps up is kept, with the time that they waited, until a step commits. A call that
waits half a second for the log counts as a client's wait too, since `fit` asks for the history before its first step.

**Test.** The last three in the coordinator's `tests/slow_steps.rs`. Neither of the two older tests was changed for this.
