# Calls ended late under a fault that repeats

**How it showed.** Two of 8,000 fresh seeds over all families at `6328182` broke the bound, both in `relapses`. In 990001249 a save waited 30.2 s
while a link was cut every two seconds or so. In 990005974 a read waited 30.2 s while a machine kept freezing. In 9002230, found earlier, a step
waited 40.3 s.

**Cause.** [The account of stalls](../one-account-of-stalls.md) missed five kinds of wait. Other seeds showed the last three.

- In 990001249 and 9002230 the link was cut in one direction, [which was not counted](tiny_steps_wait_on_a_lossy_link.md).
- In 990005974 the read had no chore out, since the frozen task had yet to say which shards it held in a new epoch. Only chores were watched for silence.
- In 500077 another session kept making a variable of 128 bytes on the frozen machine, and any load excused that machine's silence.
- In 501497 a step waited for a reader, which waited for a writer on a frozen task. A reader was taken to hold nobody up, but it is overtaken only if it is not waiting itself.
- In `slices` 820005293 an attempt of 9 s passed for one of 12 s, and so for a setback and not a stall, because the freeze that ended it counted as its work.

**Fix.** A save or a read with no chore out is stalled while the holders of its remaining shards are silent. Loads excuse a wait only if they come to a megabyte.
A step inherits a stall by the rule that holds it back in the order. An attempt's length leaves out its stalls.

Three fresh seeds still fail the judge, as they did before. In each the call succeeds, after waiting for work with all that it needs within reach. To end it sooner would fail honest work, and the judge is unchanged.

- In 500420 a new leader puts another session's steps ahead of a step. The judge excuses only steps that were submitted earlier.
- In 504128 a pin waits behind its session's steps, which go round a link that keeps being cut. The judge takes any cut link of a shard's machine for that shard's being out of reach.
- In 505305 a shard is out of reach for 11 s, and then another session's failed step restarts the step after 12 s. It commits after 34 s. The judge excuses only one attempt for each fault.

**Test.** In the coordinator's `tests/stalls`: `the_freeze_that_ends_an_attempt_does_not_make_it_a_long_one`,
`a_save_is_stalled_behind_a_step_whose_link_keeps_stalling_in_one_direction`,
`a_read_is_stalled_by_a_silent_task_that_has_yet_to_say_what_it_holds`, `another_sessions_small_load_does_not_excuse_a_silent_machine` and
`a_step_is_stalled_behind_a_reader_that_waits_for_a_stalled_step`.
