# One session's cancelled or failed steps make another's slow step take several times as long

**How it showed.** In the simulator's `relapses`, steps of several seconds waited 35 to 64 s with every shard within reach. Seeds 880002975, 881001830 and 884001170 show it. The judge of time allows one attempt, and one
more for each fault.

So do 310002748 and 310003162, by cancels, and 310001797, 310009167 and 310013210, by other sessions' lost connections. In 310009167 one client's link broke every second, the epoch ended some twenty times, and another's step
took 60 s. In 972003005 and 310007845, [faults](bug-step_that_faults_keep_restarting_fails_late.md) restarted the step too. The longest of these waits was 66 s.

**Cause.** A step that fails, is cancelled or loses its connection leaves an aborted slot. Only the end of the epoch clears that, and every running step then starts again. A step is protected from this only after
two restarts, and only from the aborted slots behind it. So it does end, but its work may be done three times or more.

**Still open.** To protect a step from its first attempt would make every cancel wait for another session's step, which may be endless. A real fix undoes one step without ending the epoch, which tasks cannot yet do.

**Test.** `another_sessions_cancels_do_not_make_a_step_of_twelve_seconds_take_thirty`, in the coordinator's `tests/stalls.rs`, is expected to fail.
