# One session's cancelled or failed steps make another's slow step take several times as long

**How it showed.** In the simulator's `relapses`, steps of several seconds waited 35 to 108 s with every shard within reach. The judge of time allows one attempt, and one more for each fault.
Seed 310009167 shows it by another session's lost connections, and 410335174 by cancels. In 310001797, 410364374 and 972003005, [faults](step_that_faults_keep_restarting_fails_late.md) restart the step too.
Seed 310013210 was listed here, but [breaks no promise](../judging-the-time-bound.md#a-step-that-shares-its-tasks-with-later-ones).

In seed 1600007554 a step committed after 45.7 s, all of them after the last fault had healed. Its sixth attempt took 5.4 s. The five before it were ended by another session's closed connection, another's cancel,
and three steps that failed for a row out of range, one of them its own session's. The fourth attempt had already staged its writes.

In seed 1600079404 a session had 16 steps of about 7 to 12 s left when the last fault healed, and needed 143 s for them, where the judge allows 120. Eleven failed steps of another session ended eleven epochs in that time.
That is one cause of two: the seed's queue holds only six steps, so the session was often refused and kept fewer in flight. We did not measure whether it would finish in time without the restarts.

**Cause.** A step that fails, is cancelled or loses its connection leaves an aborted slot. Only the end of the epoch undoes its writes or stops it running, and every running step then starts again. A step is protected
from this only after two restarts, and each wait for it is followed by as long without protection. So it does end, but its work may be done three times or more.

**Tried first.** It was [fixed for steps that write nothing](failing_reader_restarts_a_long_step.md), unless they go on running for a second after their cancel, fail with a loop in them, or more than 64 pile up. In 400 seeds, that cut the time
that steps of over 2 s lost to aborted slots from 2,478 s to 1,787 s. Two more rules were built and measured on those seeds, and neither was kept.

- *Put off the end of the epoch until somebody needs what the aborted slot wrote:* 1,755 s. Its session nearly always does, and the later restart then undoes more.
- *Protect a step from its first attempt, for as long again as it has run:* 1,610 s. But one bad batch would then stop training for as long as an evaluation has run, which is to hold nobody back.

**Fix.** [Attempts are aborted one by one](../aborting-one-attempt.md), and the epoch goes on.

**Test.** `another_sessions_cancels_do_not_make_a_step_of_twelve_seconds_take_thirty`, in the coordinator's `tests/stalls/bystanders.rs`, now allows 13 s. Both seeds pass, with longest waits of 25.0 and 17.9 s.
