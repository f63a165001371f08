# Very short freezes went unseen

**How it showed.** In a scripted test, a step's machine was frozen for 0.3 s at a time, and ran only for long enough to answer the leader. The step had no outcome after 30 s.

**Cause.** [The account of stalls](../one-account-of-stalls.md) counted a silence only once a ping was about half a second late. A lower threshold would fail long steps on machines that are only busy.

**Fix.** Each agent and each task times its own wakes, and takes off what the system says that it spent running or waiting for a core. What is left is a halt. A process that has lately been halted
for most of the time says so in the heartbeat, and counts as silent. Single short halts do not count, since among hundreds of tasks some always have one. A wake must be 5 ms late to show a halt, so
freezes of under about 20 ms pass for the scheduler's slices.

**Test.** `a_step_fails_in_time_on_a_machine_that_runs_only_between_very_short_freezes`, in the coordinator's `tests/stalls/silences.rs`, whose agents now report their halts. `tests/cluster/test_short_freezes.py` stops real
processes. `downtime.rs` and `halts.rs` test the measure, and that a thread which is runnable is not halted.

**Cost.** A heartbeat has one more field, and each process reads `/proc/thread-self/schedstat` up to ten times a second. Where that file is missing, no halt is seen.
