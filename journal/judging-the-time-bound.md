# Judging the time bound

**Problem.** About one simulator seed in 50,000 failed the check of the fifth promise. In all five that we had (1007008473, 4012008514,
4009029732, 4011005830 and 4007011616), a call had queued behind its own session's slow steps or saves, which kept succeeding, and ended
30 to 37 s after it was made. Those that failed did so 15 to 20 s after the fault that stopped them.

**The system or the judge?** The promise bounds the wait for something unreachable, and the design says that honest work may take minutes.
The old judge excused a backlog only during 10 s with no fault anywhere, even a fault of another client's. To pass it, the client would
have had to fail steps that were making progress, because of faults that no part of the system can see. In 4007011616 it would have had to
fail a step that went on to commit. So the judge asked for what was never promised, and we replaced it.

**The new judge** asks what the promise asks. A call has 30 s. Its clock starts again, with 25 s, only when an earlier step or save of the same
session succeeds at a moment when everything that the call needs is within reach. The simulator knows that for a fact: each copy of each
variable that the call uses is on a running task, whose machine is cut off from nobody, and the store is there if the call is not a step.

A review found a hole in the first version, which the comparison below was made with: a commit could restart a clock that had already run out. It no longer can,
and a store that hangs now counts as out of reach.

A simpler judge would start the clock again at every commit ahead of the call. We rejected it, because it would let a step wait without
end for an unreachable shard, as long as the steps ahead of it used other variables.

**Is it as strict?** We broke the system in six ways, and had both judges rule on the same 3,000 seeds of each, half of them with slow steps.

| Broken how | Both fail | Only the old | Only the new |
|---|---|---|---|
| The client waits 6 s longer | 47 | 2 | 0 |
| Its patience is renewed by each commit | 3 | 1 | 0 |
| The same, and the leader never gives up | 4 | 1 | 0 |
| Its patience is renewed by each new leader | 11 | 3 | 0 |
| It is renewed by a leader that says it is troubled | 16 | 3 | 0 |
| The same, and the leader never gives up | 69 | 2 | 0 |

The new judge catches every one of the six. The twelve runs that only the old one fails are calls that took 30.1 to 33.9 s, and ended within 25 s
of a moment when their session's backlog had moved and all that they needed was within reach. So they kept the promise.

## A save behind other sessions' saves

One seed in the next 24,000 failed (`--family listings --trace 50016620`). A save took 30.2 s. For its first 8 s it waited behind other sessions' saves
of the same workspace, which were succeeding on a slow store. Then the store filled and the masters died, and the save ended 17.6 s after that. So no promise was
broken: the judge knew of a session's own backlog, but not that a workspace writes one save at a time.

An earlier save of the workspace that succeeds now restarts a later save's clock, on the same conditions as before. That is a little more lenient than the old
judge, and a second reader accepted it as such. It excuses no step and no other kind of call. Letting one save answer all that wait behind it would shorten
such queues, and [was done later](rare-failures.md).

## Steps that compute for long

In `slices` 820005293 a step committed after 38.8 s, and the save behind it ended after 41.5 s. Slices of one row on a slow task made steps take 7 to 10 s. The only machine
froze seven times during the step's wait, for 12.5 s in all and never for more than 4.7 s, and two of those freezes made every step begin again. For the rest of the time the tasks were computing.
No shard was out of reach for anything like 30 s, so the promise was kept. The judge had assumed that steps are short.

| Option | Why it was chosen or not |
|---|---|
| Make the family's processes quicker | Tried in d2afa04 and taken back. It hid the case instead of judging it |
| Excuse any time in which a task is busy | Tried in d9ec595. It excuses a task that spins, steps that begin again for ever, and a hang while any other step runs |
| Excuse one attempt at each step | Tried. It failed the save above, because the work that the freezes undid was honest too |
| Excuse one attempt at each step, and one more for each fault (chosen) | The system cannot earn time by restarting steps itself |

The simulated world keeps a timesheet, and only in the third of `slices` that has the slowest processes, so everything else is judged exactly as before. A task's turns count once it sends a value or an outcome, and go to the step that
this belongs to. They stop the clocks of that step, and of the steps, snapshots and saves that its workspace was asked for later, if all that those need is within reach at that moment. Overlapping turns count once. Work for
later steps or other workspaces is no excuse, though it does slow a step down, so the judge still asks for somewhat more than is promised.

We broke the system in five ways, and had both judges rule on the same seeds of `slices`.

| Broken how | Seeds | Both fail | Only the old | Only the new |
|---|---|---|---|---|
| A task drops one step's sliced instruction | 200 | 93 | 1 | 0 |
| A task spins on it for ever | 24 | 11 | 0 | 0 |
| The leader restarts any step that has run for 300 ms | 200 | 23 | 0 | 0 |
| The client and the leader do not give up | 200 | 7 | 0 | 0 |
| The client waits 6 s longer | 600 | 16 | 1 | 0 |

The two calls that only the old judge fails took 30.1 and 31.0 s, which is within 30 s once their computing is left out. The new judge cannot tell a kernel that is needlessly slow
from one that has much to do, and it looks at what is within reach when work bears fruit, not at every turn.

The judge of d9ec595 found late calls in only 7 of the 11 runs that spin, and in 17 of the 23 that restart. Our own first version chose a step's longest attempt at the end, so a late attempt could take back
an earlier one's excuse. One of its tests showed that. A later attempt now earns only the time by which it outlasts the others. With that, 30,000 seeds of `slices` pass.

One of the next 25,000 (830011785) failed another limit that assumed short steps: clients must finish within 120 s of the last fault's healing. Five sessions had a backlog on one slow task, and 56 steps committed steadily in
that time. That clock now stands still by the same timesheet, but only for the steps that had been submitted before it started. Their number is fixed, so a client that goes round in circles earns nothing.

## A step that shares its tasks with later ones

In `relapses` 310013210 a step committed after 35.8 s. It was the first in the order, and had one attempt. Its 38 transfers came steadily, while it took turns on two slow tasks with 18 steps that were launched just after it.
The only machine froze seven times, for 11.9 s in all and never for more than 2.4 s. That is far from the 20 s of 30 that make a shard unreachable, and the promise is that such a step outlasts the freezes.
So the system was right not to fail it, which `a_long_step_outlasts_any_number_of_silences_while_its_machines_run_for_most_of_the_time` checks.

This is the case in which the judge asks for more than is promised. With the work for later steps excused, the seed passes. The judge stays as it is, since that would also excuse a hang while any later step runs.

`relapses` 1410021204 was another such case, and this time the system was changed. After 17.4 s of freezes the first of 14 steps took 19 s, since a task gave its slices to all steps in turn. An instruction now gives every other turn
to its workspace's earliest step (`executor::loops`). With that switched on just as the seed's launches went out, the step took 5.3 s, and committed after 22.4 s where it had taken 36.2. Other workspaces lose no turn, and
no step starves behind a loop that never ends. Later steps still take up to half of the turns, so the judge still asks for a little more than is promised.

## A call behind a step that was overtaken

A step that was submitted later can be launched first. The judge stopped the clock of each step that it had overtaken, but not those of the reads and saves behind such a step, which have no attempts of their own to show their place.
In `relapses` 773002982 [it failed a pin](bugs/read_behind_failing_steps_ends_late.md) that ended 9 ms after the two steps that it had to follow, and which it passed.

The work that stops a step's clock now also stops those of its session's later calls, while that step is unanswered and all that they need is within reach. Earlier calls and other sessions' calls gain nothing.
The other choice was to have the system fail the pin at 30 s. Its shard was then within reach, and had been for more than half of the time, so that error would have been needless.

To compare the judges, we had the client wait 6 s longer and the leader 7 s. Of 600 seeds of `relapses` and `slices` from 1425000000, both failed the same 41.
The new one is more lenient in this one case, and a second reader accepted it as such.

## A save that is overtaken by a later one

In `flaky-stores` 1530065446, at `4fbad071`, a save ended after 39 s. Another session's, made at the same instant, reached the leader first and succeeded after 22 s. The masters then died, and the error came 17 s after that success.
The judge went by the order of its own list, in which the slower save came first. In `listings` 1540015977, at `6ba64e06`, a save waited for its own steps, and so took its place behind one that was made 0.7 s later. It ended after 30.4 s, and 18.6 s after that one's success.

A save's success now also restarts the clock of another session's earlier save, on the same conditions, if it was made no later than that one or than the end of the steps which that one follows. Only so many saves are, so one that is passed over for ever is still caught.
