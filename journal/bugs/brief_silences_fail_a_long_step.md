# Brief silences failed a long step that was getting on

**How it showed.** A step of minutes failed with `Unavailable` if its machines were silent for 7% of the time, as for a second in every twelve. No work had been undone, and 0.2 let such a step finish.

**Cause.** [The account of stalls](../one-account-of-stalls.md) added up every stall for five minutes, whether a fault had undone the work or a silence had only paused it.

**Fix.** Silences add up over 40 s, and what faults cost still does over five minutes. So 19 s of silence fail a call only if they are about half of its recent time. The same goes for a leader that
pauses and keeps its link.

Progress alone cannot draw this line. A step on a machine that is [frozen 97% of the time](short_freezes_put_the_error_off_for_minutes.md) gets further in every lull, and would finish. It must
fail all the same, since its shard is unreachable for 29 s of the first 30. So "an unreachable shard is an error within 30 s" and "a step that keeps making progress succeeds" conflict for that step, and only the share of the time
tells it from one on a busy machine. A machine that runs for most of the time is taken to be slow, and one that does not to be unreachable.

The simulator's judge is stricter. It never forgets a second in which no task computed, so it would refuse a step that sat out 30 s of freezes in the course of 100 s. It is unchanged, and its steps are seldom that long.

**Test.** `a_long_step_outlasts_any_number_of_silences_while_its_machines_run_for_most_of_the_time`, in the coordinator's `tests/stalls/silences.rs`.

**Cost.** Each stall in the answer to a ping says how long it counts for. A step whose machine is silent for a little under half of the time takes nearly twice as long, and gets no error.
