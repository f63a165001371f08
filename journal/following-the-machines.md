# One lateness and one speed, and plans that follow them

**Problem.** On 60 real machines, three were last in 27 of 42 steps, and a prototype that picked the steadiest again every few seconds was two to four times as fast as one that used all.
The engine hardly ever chose again: it took a search that promised 12%. A machine at half speed halved the job and stayed in the plan. And slowness had three
measures with a policy each: stolen time (`place/packing`, `place/unsteady`), lags (`worth_leaving`, and counters of verdicts), and traces of slow work.

## Measuring lateness

| Measure | Verdict |
|---|---|
| The leader's pings, as in the prototype | Not built. Ten samples a second, and all leave in one tick: the leader's own queue of 60 frames is several times the signal |
| How late frames arrive | Not built. Owners would seem late for being busy, and idle machines get none |
| Stolen time, as before | It is a share, and no time. It is blind to stopped processes, so it cannot be rehearsed on one box |
| **How late a sleeping thread wakes, less its waits for a core** | Chosen. Fifty samples a second, idle or not, and the machine's own work does not count |

We recorded the last two side by side on 60 real machines, under the main job, in windows of 5 s. They correlate by 0.76 to 0.86. The mean delay was 0.11 ms on the best machines, 0.2 to 0.3 on the median one and
2 to 3.4 on the worst. **One window predicts the next by 0.6 to 0.9, and one a minute later by only 0.2 to 0.4.** So a choice is good for about ten seconds, and that is the mean's memory.
Four times the delay matches what the prototype's round trips added in the same sitting: 0.8 ms for the median machine, and 14 for the worst.

Stalls alone stay under 10 ms by construction. A straggler's lag takes their place, and only that lets a wide plan leave a machine out. The forecast's wait is the norm of order 1/0.6 of the
machines' latenesses, which is the old formula in new units. A lag is no longer also added to each frame.

We first took `Health::stolen_share` out of heartbeats, which the golden files rightly refused. Agents still send it, for masters of protocol 13.

## Measuring speed

Traces took dozens of steps, and missed a machine at exactly half speed. A fixed kernel in the sleeping thread would miss whatever slows only real work. So tasks count their steps and the time that
those took, and the leader divides the forecast's work by it.

The trap is that **a machine with less to do must not seem quicker,** or it would get its share back and lose it again. Eight towers on four cores each take twice as long as four do, so waits for a core are taken
out, unless they exceed what its own tasks explain. Borrowed cores' time is added in. A machine that relapses all the same serves a doubling penalty.

We first took two samples of half a second as enough. On a busy box a core is far slower whenever its sibling works, and plans were recast every second for nothing. Samples must now cover 2 s.

## Recasting

| Option | Verdict |
|---|---|
| A full search, with a lower bar | Not built. It would try a form that had failed its trial again and again, and takes seconds on hundreds of machines |
| Patch one machine for another | It cannot change owners or shares |
| **Keep the precedent's form and width, and choose only machines and shares** | Chosen: one draft and two forecasts |

A machine that has replicas counts as half as late as it is, and keeps the same replicas, so a recast moves only those of the machines that leave. It must promise 5%, and is on trial like any plan.
A replica that moves [reads its window again](windows-from-a-bucket.md), so with a bucket they move for lateness only every 40 s. That is reasoned, and was not timed.

Before, a new plan stopped all launches until every machine had installed it. Steps are now launched on the *outgoing* plan meanwhile. Anything that would have a plan looked at again abandons it.
Reading that code showed that a machine which only a retired plan used was never suspected, and held steps up for the whole 3 s.

## Shares

Each further block of replicas on a machine sends a dense gradient of its own, so a slow machine hands on aligned blocks, of the size that a small model of cores and links finds best. With a core for each
replica nothing can be gained by that, and nothing moves unless the machine is under half speed. With eight replicas on four cores, a machine at half speed keeps four and a neighbour takes twelve, which is 1.5 times a
calm step's arithmetic in place of 2.

## A parameter machine behind a thin link

Its shards now leave once steps have lost 4 s to it, by the flaw that already evacuates failing links. That alone left the test at 8 times the calm step, for four reasons that we had not foreseen.

1. A change of plan made the slow pace the usual one. The lag was then short beside a step, so the machine was excused and taken back before anything had moved.
2. A window of 16 steps took 5 s, and each change of plan began a new one. A window now ends early if the pace has collapsed.
3. A new copy gives way to steps, and these filled the link. It now does not.
4. Its passes went on until they stopped shrinking: 18 MB in 28 s, for a shard that the link alone carries in under 3. A round of under 10 s is now followed by the last pass.
   That was still 24 s, since TCP left the copy a fifth of the link. So steps that are at under 1/3.5 of their pace now wait for it, for 8 s at most.

An idle link is prompt however thin it is, so the machine would have got its shards back after 15 s. It is now sent 128 KiB first, beside another machine. That also keeps a compute machine from coming and going.

## Batches by length

`balance=` cuts a batch into consecutive slices whose longest is the shortest possible. Dealing the longest examples first would be more even where a replica has only a few, 1.04 against 1.2 times the mean in our test. But it
must copy every argument, and cannot know how to put back a result that has no row for each example. It was not built.

## Figures

Each is three runs in turns. The first two are runs of 10 and 12 s with no saves, on a quiet box of 32 cores, of `088dd6f0` and `563f25b2`. The others are on a very busy box.

| | Before | After |
|---|---|---|
| The main job, calm, in steps a minute | 3,169, 4,516, 4,536 | 4,200, 4,500, 4,552 |
| With its agents frozen as 60 real machines were, and `--fewer-machines` | 2,681, 2,762, 2,814 | 4,072, 4,218, 4,220, on 25 compute machines |
| A parameter machine at 20 Mbit/s: the step after 25 s, over that with it drained | 5.0, 5.1, 8.1 | 1.03, **3.98**, 1.00 |
| One replica of 16 with ten times the ids, over even batches, with `balance=` | 4.4, measured earlier | 1.08, 1.07, 1.08 |

The second row is the first choice and the recasts together. Neither those nor the change with no pause was timed by itself.

**Shares.** With 64 replicas on 8 machines of one task, and two of those held to half speed, a debug build's steps went from 411 ms to about 650, and to 486 from the eighth step on. The ideal is 470.
In three later runs that ended after 8 or 9 slow steps, with samples covering 2 s, the new shares had not yet come, or only in the last step. In a longer one, steps went from about 860 ms to 470 at the fifteenth.

**The thin link is not reliable yet.** In nine more runs at a load of over 100, the shards left within 15 s in five, after 45 s in one, and not within 40 s in three. In the slow one the streams failed and began again, probably at the
side links' 5 s of silence. We infer that in the three the machine came to count as flapping, which has no trial and so no move. All five quick ones began to level shards back to it, for which the link must now pass three times. That change has only its unit tests.

**On 60 real machines there is no gain to show.** With the planner's choice of machines, three turns made 1,404, 2,569 and 3,644 steps a minute, against 2,550, 3,872 and 2,182 for `3369f216`. Other changes are in that too, and hosts drifted.
The leader's log has a recast every 2 to 8 s, of which about one in four was taken. Two plans failed their trials in the whole sitting. Two things need explaining.

- Twice the forecast rose to 70 ms and no recast could lower it. A late parameter machine would do that. In a traced run, one machine was last in 17 of 23 steps and stayed in the plan.
- On all tasks, several recasts were forecast to be 15 to 30% *slower* than the plan that they came from. Shares that the small model likes and the forecast does not would do that, and would hide better owners.

## Left undone

- Probation, penalties and outages still decide when a lag counts and for how long, for every machine. Trials, stutters and the policy for links remain, for shards and links.
- Shards do not move for stalls, though a parameter machine was often last on real hosts. The number of machines changes only by a search.
- A slow machine should send its smaller sum to the machine that has taken its block, which would save that one a gradient on its uplink.
- An agent says that it has a plan before its new links are up, and a new plan's first steps have no predecessors. So a change still costs a few slow steps.
- The steps in flight finish on the old shares. Memory for steps in flight is counted by plan, so two plans can briefly take more than one.
- Shares by speed have since been [reworked for `dlrm`](overlap.md#following-the-bottleneck).
