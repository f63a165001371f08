# Where the time goes

**The questions for 60 machines.** One box cannot answer them, since its links cost nothing and its machines share their cores.

1. At full size, when does each phase of the main job end, what do machines wait for, and why are the last ones last?
2. The same for `dlrm` on links of 1 Gbit/s. And where do the 16 to 18 s before its first step go? [Overlap](overlap.md) has that answer.

The build was `3369f216` with [the new trace](#how-a-trace-makes-the-table), and none of the later changes of design. There were 50 compute and 10 parameter machines of 4 virtual cores, three masters,
TLS, and SeaweedFS on three more machines. Traffic went through tunnels that use the machines' own cores. **The hosts were busy:** they stole 41% of the time that the median compute machine wanted, and 73% from the worst.
On calmer hosts `3369f216` had made 1,641 and 20.5 steps a minute, so compare only figures of one sitting. This one took 67 core-hours.

## The main job

Each is one run of 65 s with two saves. The first run's 1,034 steps equal their serial replay, with one row in 16 of the large variables compared.

| | All 480 tasks | `--fewer-machines`: 180 tasks |
|---|--:|--:|
| Steps a minute | **942** | **1,820** |
| A step, ms | 64 | 33 |
| From submission to result, ms: typical; slowest 1% | 895; 2,010 | 480; 1,354 |
| Between commits, ms: typical; slowest 1% | 53; 218 | 29; 109 |
| A prototype that sends only the design's frames, ms a step, minutes later | 49 | 15, on 24 compute machines |
| The same with nearly empty frames | 43 | 7.8 |

**The limit is about 9 ms.** The median round trip took 2.1 ms, and the median machine could send 326 MB a second. So two hops take 2.1 ms, a machine's 1 MB takes 3.1, and arithmetic about 1.
Its 45 frames take 2.6, at the 17,000 a second that an earlier sitting measured. The prototype with backups for late towers took 18 ms on all machines.

The phases are from two further runs, of 28 and 32 s with saves, and are the means of two traces of each. Tracing turns fusion off: it cost nothing that shows on all tasks, and about half as much again on 13 machines, which have 32 towers each.

| ms after the last replica of the step before | All tasks, 30 steps: half | 90% | Last | 13 compute machines, 38 steps: half | 90% | Last |
|---|--:|--:|--:|--:|--:|--:|
| Ids are routed | -338 | -245 | -236 | -195 | -147 | -143 |
| Rows from shards have come | -91 | -86 | -62 | -52 | -46 | -39 |
| Gradients of the step before are sent | -31.9 | -23.0 | 8.6 | -15.3 | -3.6 | 6.9 |
| Owners have updated | 17.9 | 20.9 | 27.3 | 10.7 | 13.6 | 18.4 |
| Shards have written | 33.4 | 36.9 | 41.9 | 27.2 | 31.5 | 34.8 |
| Values from owners have come | 34.9 | 40.1 | 61.7 | 24.7 | 28.3 | 33.8 |
| Replicas end | 36.2 | 43.2 | **69.7** | 27.3 | 35.8 | **45.2** |

| Up to the 90%, compute machines were | All tasks | 13 machines |
|---|--:|--:|
| Computing | 4% | 14% |
| Sending or receiving what they needed next | 26% | 20% |
| On disk | 0% | 0% |
| Waiting for transfers between other machines | 47% | 36% |
| Waiting for queues and cores on other machines | 19% | 26% |
| Waiting for anything else | 4% | 4% |
| By the kernel's counters: programs; kernel; stolen; idle | 3; 10; 13; 75% | 7; 12; 13; 69% |

- **Machines wait,** for two hops that each wait for the last machine. A transfer that was waited for took 7 ms, and the slowest 1% took 35, where the typical round trip is 2.
- **On all tasks the long tail is 26 of 70 ms.** The last machines were last because frames reached them late, and not because they had more work. One machine was last in 8 of one trace's 15 steps, and had lost 73% of its time to its host.
  The engine is within 1.3 times its own design's bare frames there, so only another design can gain much.
- **On the planner's choice the engine takes twice as long as the frames.** It chose 13 machines, of which two were last in 35 of 38 steps, because they were slower at the same work or had no core. It kept them.
  On a compute machine's own critical path, 24 ms of a traced step were transfers, 6 were tasks' results on their way to their agent, and most of the rest was work queued in the agent or in a task.
- **Far rows were not late:** on average, even the last machine had them about a step early. An earlier sitting on 25 machines had found them late in a third of the steps.

## `dlrm`, on links of 1 Gbit/s

With 440 tasks, a flat exchange and 8 steps in flight, one run of 162 s with a save of 12 GB made **9.3 steps a minute.** Two epochs ended in it, one of them before the save, and two machines were marked for failing links.
With 4 in flight and no save, 107 s made 11.7, or **4.5 s a step,** and so did 46 s of `3369f216` just after. From submission to result took 19 s, and 28 at the slowest 1%. No run was replayed.

**The limit is 1.23 s,** for the busiest machine's 154 MB.

| ms after the last replica of the step before, 6 steps | Half | 90% | Last |
|---|--:|--:|--:|
| Gradients of the step before are sent | -1,940 | -1,635 | 79 |
| Owners have updated | 645 | 895 | 1,133 |
| Values from owners have come | 1,266 | 1,315 | 1,390 |
| Shards have written | 1,282 | 1,373 | 1,399 |
| Values from shards have come | 1,862 | 1,952 | 1,999 |
| Replicas end | 2,673 | 2,958 | **4,500** |

Up to the 90%, compute machines were 29% computing, 21% sending and 50% waiting: 37% for transfers between others, and 9% for others' replicas. Parameter machines were 10%, 8% and 82%. Nothing was on disk.
**The long tail is 1.5 s, and one machine was last in five of the six steps.** It took three times as long as the median over the same work, and was not marked as slow. The 1.4 s after it are that machine's link: see [overlap](overlap.md).

## After the first changes of design

[One tree](one-exchange.md), [far rows and launches off the chain](off-the-chain.md) and [plans that follow their machines](following-the-machines.md) together have made **no gain that real machines show.** The second of those pages has the new table.

On a quiet box of 32 cores, in turns, with runs of 7 to 12 s and no replays. The first turn's host was busier.

| Steps a minute | `3369f216` | `f7cb3e15` | Medians |
|---|---|---|--:|
| `larkspur` | 3,265, 4,331, 4,158 | 4,094, 4,600, 4,132 | -1% |
| With agents frozen as real machines were | 2,429, 2,781, 2,636 | 2,655, 2,829, 2,649 | +1% |
| `heavy` | 1,475, 1,725, 1,597 | 1,463, 1,752, 1,595 | 0% |
| `gangs` | 11,466, 12,591, 12,434 | 11,945, 12,869, 11,961 | -4% |
| `--copies 2` | 2,313, 3,742, 3,496 | 3,285, 3,565, 3,388 | -3% |
| `--input parquet` | 3,911, 4,307, 3,769 | 3,886, 4,006, 3,879 | -1% |
| `--keyed 2` | 3,606, 3,899, 3,614 | 3,488, 3,464, 3,489 | **-3.5%** |
| `--delay 2` | 4,018, 4,574, 4,139 | 4,034, 4,194, 4,206 | +1% |

Only `--keyed 2` lost in every turn, and its cause is not known. With frozen agents, all tasks still make 64% of the calm rate, where 85% is wanted.

**What stands in the way.** A step still waits for every compute machine, and one late machine was last in 17 of 23 traced steps. Twins send early, but [a commit waits for both](twins.md). So the next change is [commits that pass a laggard](laggards.md).
Before that, time the planner's choice on real machines with and without planning again: it was slower than `3369f216` in two turns of three.

## With backups, and a timetable for links

**The question for 60 machines:** do [backups](laggards.md), [the choice of holders](own-gap.md) and [overlap](overlap.md) meet their targets, with saves and faults? **They gain, and every target for speed is missed.**

The build was `16f2ae6e` without LTO, beside the release build of `3369f216`. **These were the busiest hosts yet:** the median compute machine lost 29% of the time that it wanted and the worst 64%, and three holders lost over half.
The bare frames on the steadiest 24 took up to 19 ms, which is more than the target itself. So the ratios are what counts.

### The main job

Three turns. Each of our runs lasted 20 s with one save and default settings, start included. The prototype and the hand-written code ran just after, for a few seconds, and do not count their starts.

| | `3369f216` | `16f2ae6e` | Ratio | Target |
|---|---|---|---|---|
| All tasks, steps a minute | 794, 888, 1,155 | **1,349, 1,630, 1,513** | 1.70, 1.83, 1.31 | 2 |
| The hand-written code, fused | 1,177, 1,079, 1,032 | | 1.15, 1.51, 1.47 | 2 |
| A step, ms; the prototype with backups took 24.8, 31.6, 25.7 | 76, 68, 52 | 44.5, 36.8, 39.7 | 1.79, 1.17, 1.54 of it | 18 ms; 1.25 |
| Between commits, ms: typical | | 29, 32, 34 | | |
| The slowest 1% | | 238, 120, 119 | 8.3, 3.8, 3.6 | 3 |
| From submission to result, ms: typical; slowest 1% | | 627, 548, 598; 1,362, 1,545, 1,349 | | |
| All work repeated | | 31, 23, 30% | | 25% |
| The share of its results that a covered machine gave first: median; least | | 96, 94, 97%; 5, 13, 3% | | |
| The planner's choice, steps a minute | 1,261, 1,826, 1,916 | **1,838, 1,887, 2,730** | 1.46, 1.03, 1.42 | |
| A step, ms; the bare frames took 19.1, 19.1, 13.1 | 48, 33, 31 | 32.6, 31.8, 22.0 | 1.71, 1.66, 1.68 of it | 15 ms; 1.3 |
| `heavy`, one run of 6 s with no save | 362 | 687 | 1.9 | A gain |
| `--delay 2`, the same | 1,243 | 2,306 | 1.9 | A gain |

The first turn's two runs, of 467 and 626 steps, equal their serial replays, with one row in 16 of the large variables compared. The last two rows used 472 and 456 tasks, since their shards kept off stalled holders, and repeated over 60% of the covered machines' work.
**The limit is still about 9 ms,** as counted above. We did not measure the links again.

| ms after the last replica of the step before, all tasks, 15 traced steps | Half | 90% | Last |
|---|--:|--:|--:|
| Rows from shards have come | -154 | -135 | 7 |
| Gradients of the step before are sent | -23.3 | -15.6 | 3.1 |
| Owners have updated | 9.8 | 13.2 | 20.8 |
| Values from owners have come | 31.2 | 35.8 | 49.5 |
| Replicas end | 32.5 | 38.3 | **57.1** |
| Shards have written | 39.0 | 48.8 | 71.0 |

Up to the 90%, compute machines were 6% computing, 31% sending or receiving, 0% on disk and 63% waiting, of which 46 points were for transfers between others. By the kernels' counters they were 15% stolen and 68% idle.
**The long tail is 19 ms, and it was one owner.** It was last to update in 10 of the 15 steps and last to end in 7, because it had no core. It had lost 52% of its time over the sitting. A stalled holder was last to send rows in 12.

| Change | By itself, in [earlier turns](own-gap.md) |
|---|---|
| Backups, on all tasks | 42.4 to 30.6 ms |
| Leaving out two stalled holders | 27.2 to 19.7 on all compute machines, and 18.7 to 14.1 on 25 |
| 12 owners in place of 20, with backups | 41.5 to 34.6, in two turns of three |
| Owners with no towers, on 25 machines | 22.3 to 17.7, with 12 owners in place of 16 |
| Planning again | Nothing that shows |

**Faults, in one run on all compute machines.** It was a slow one from the start, at 759 steps a minute, and used 448 tasks.

| | Epoch | Longest pause, ms |
|---|---|--:|
| A covered machine frozen for 3 s | None | 166, where the run's other gaps reached 178 and calm runs' 141 to 263 |
| A machine with no backup killed | One | 612 |
| The steadiest machine killed 6 s later, presumably an owner | One | 474 |

No step was lost. The run equals its serial replay. **Only about 36 of the 50 have backups, so the target of no epoch is missed for the rest.** We meant the first kill for a covered machine, so that case has run only on one box.

**What stands in the way.**

- An owner has no backup, and a choice of owners goes stale within seconds. That was the whole tail of the trace.
- A stalled holder's shards took about 14 s to leave, twice, and arrived only as the run ended. Which holders were worst had changed within minutes. We have no timing of what a move gains.
- The engine is 1.7 times the bare frames on the planner's choice, where calm hosts, short blocks and holders chosen by hand gave 1.1. Starts and saves are in the first figure only, and we have not divided the difference.

### `dlrm`, on links of 1 Gbit/s

Runs of 22 to 25 s with 5 in flight and no save, start included. Each has only about ten steps.

| | `3369f216`, with `--placer flat` | `16f2ae6e`, by default | Target |
|---|---|---|---|
| Steps a minute, in two turns | 12.3, 13.0 | **14.7, 14.9** | 35 |
| The typical gap, s | | 3.5, 3.7 | |
| First step, s | 21.2, 22.3 | 13.0, 9.9 | 8 |
| Sent by the busiest machine, MB; the least time for that, s | 157; 1.25 | 137; **1.10** | |
| With a save and a trace, for 45 s | | 13.1, and no epoch | |
| With bfloat16 transfers, of 67 MB | | 17.3 | 50 |
| With a quarter of the machines at half speed, for 38 s | | 10.5, or 71% of calm | 80% |

An earlier build's 4 steps on 60 machines, with 400,000 rows a table at most, equal their serial replay.

| ms after the last replica of the step before, 2 traced steps | Half | 90% | Last |
|---|--:|--:|--:|
| Replicas begin | 242 | 438 | 595 |
| Owners have updated | 934 | 1,010 | 1,100 |
| Values from owners have come | 1,152 | 1,182 | 1,205 |
| Values from shards have come | 1,170 | 1,320 | 1,334 |
| Replicas end | 2,027 | 2,581 | **3,294** |

Up to the 90%, compute machines were 37% computing, 33% sending or receiving, 0% on disk and 30% waiting. Parameter machines were 8, 14, 0 and 78%.
**The last machines were slower at as much work,** by 1.3 s, and halving the bytes gains only a sixth. So on these hosts the links are not the limit. The shares of slow machines are, and then the 1.3 s in which the last one's results go round.
Two copies and faults were not run.

## Backups on one box

Release builds took turns on 32 quiet cores, with default plans, in runs of 4 to 12 s. None was replayed.

| Steps a minute | `3369f216` | `52715c13` | Medians |
|---|---|---|--:|
| `larkspur` | 3,374, 4,505, 4,381 | 4,229, 4,529, 4,292 | -2% |
| With agents frozen as real machines were | 2,737, 2,865, 2,644 | 3,391, 3,412, 3,189 | +24% |
| `--keyed 2` | 3,451, 3,846, 3,664 | 3,568, 3,579, 3,428 | -2.6% |
| `gangs` | 11,564, 12,359, 11,401 | 11,369, 11,598, 11,537 | 0% |
| Short freezes: a step over a calm one | 4.92, 6.27, 7.18 | 2.23, 1.80, 2.04 | |
| That calm step, in ms | 2.37, 2.17, 2.32 | 2.49, 2.35, 2.59 | **7% slower** |

With frozen agents the job keeps 74 to 80% of its calm rate, where 85% is wanted. The freezes' ratio was under 2 in one run of three. The last row lost in every turn, and its cause is not known.

## With spare owners, and shares by speed

**The questions for 60 machines.** What do owners' spares, quicker recasts and moving a stalled holder's shards each gain? Does any compute machine's death still end an epoch? And for `dlrm`, what do shares by speed and grants gain?

**The planner's choice is now within 1.3 times its bare frames. On all tasks, neither [spares](posts.md) nor [the account](one-account.md) has shown a gain,** and every absolute target is still missed.
There were two sets of machines, which cannot be compared. Our builds had no LTO, and stayed up side by side.

### Each change by itself

Two turns of 20 s with one save, start included, on all tasks. The build had spares and the account as first written, before `8104ba09` changed when backups wake.

| ms a step; the slowest 1% of gaps | First turn | Second |
|---|---|---|
| `3369f216` | 57 | 85 |
| `be6739f7`: backups, but none for owners | 24.7; 93 | 24.2; 107 |
| Spares, with recasts as before and no shard moving | 23.3; 95 | 23.7; 65 |
| And recasts by the account | 34.8; 100 | 35.1; 129 |
| And shards leaving stalled holders | 24.0; 73 | 27.4; 131 |

Each row is a cluster with its own history, so the fourth may only have kept a bad holder. Twelve, 18 and 25 owners took 26, 25 and 28 ms. Of the work, 26 to 39% was repeated.
An owner that was frozen for 3 s made no pause that stands out. Another was killed, and that run's two epochs and its pause of 0.32 s were, by the leader's log, a holder's move. Its 1,151 steps equal their replay.

### The main job

Three turns of `8104ba09`, each of 18 s with one save. The prototype ran once they had ended, and found 46% of the time stolen. The hand-written code gave no figure.

| | `3369f216` | `8104ba09` | Ratio | Target |
|---|---|---|---|---|
| All tasks, steps a minute | 1,661, 1,238, 1,129 | **1,790, 1,732, 2,399** | 1.08, 1.40, 2.12 | 2 |
| The same, with the account's recasts and moves off | | 1,836, 1,695, 2,003 | | |
| A step, ms; the prototype with spares took 19.4 | 36, 48, 53 | 33.5, 34.7, 25.0 | 1.73, 1.79, 1.29 of it | 18 ms; 1.25 |
| Between commits, ms: typical; slowest 1% | | 26, 26, 22; 110, 123, 67 | 4.3, 4.7, 3.0 | Under 3 |
| Work repeated | | 18, 14, 15% | | 25% |
| The planner's choice, steps a minute | 2,291, 2,507, 2,047 | **3,828, 3,184, 3,199** | 1.67, 1.27, 1.56 | |
| A step, ms; the bare frames took 15.2 | 26, 24, 29 | 15.7, 18.8, 18.8 | 1.03, 1.24, 1.23 of it | 15 ms; 1.3 |

A machine gave 98% of its results first at the median, and 4 to 19% at the least.

**On all tasks this build is probably slower than `be6739f7`.** These are three later turns on the same machines, of 14 s with no save. The first fell in a bad spell.

| | Steps a minute | Typical gap, ms | Work repeated |
|---|---|---|---|
| `be6739f7` | 754, 2,324, 1,789 | 25, 20, 22 | 32, 31, 31% |
| `8104ba09` | 815, 1,776, 1,573 | 40, 25, 31 | 13, 17, 20% |

The very first run on all tasks had three epochs and a pause of 0.99 s. That is what a holder's move beside a save had looked like before, and we did not read its log. **The limit is about 9 ms,** as counted above.

| ms after the last replica of the step before, all tasks, 15 traced steps | Half | 90% | Last |
|---|--:|--:|--:|
| Rows from shards have come | -117 | -106 | -26 |
| Gradients of the step before are sent | -7.1 | -2.2 | 3.5 |
| Owners have updated | 6.8 | 8.2 | 15.8 |
| Values from owners have come | 22.1 | 24.1 | 28.0 |
| Replicas end | 23.6 | 27.7 | **32.4** |
| Shards have written | 25.4 | 30.9 | 30.9 |

Up to the 90%, compute machines were 10% computing, 24% sending or receiving, 0% on disk and 66% waiting, of which 36 points were for transfers between others. By the kernels' counters they were 7% in programs, 18% in the kernel, 11% stolen and 63% idle.
The replicas' long tail is down from 19 ms to 5. **The owners' is 8 ms, and it was one owner,** last to update in 11 of the 15 steps, by 10.5 ms.

**What stands in the way.** That owner had a spare, and was waited for all the same. We infer that one which is steadily late by a third of a step has become the *usual* spread, for which nothing is woken now: the work repeated fell by half with that rule.
The prototype's slowest 1% was 30 ms against our 67 to 123, so the tail is ours to take. Time `8104ba09` against its parent on 60 machines before anything else. It was made for 250, where backups had repeated nearly everything.

### `dlrm`

[The first machines' runs](overlap.md#on-60-calmer-machines) made 27.9 steps a minute. These are single runs of 26 s on the busier ones, with 3 in flight and no save, in this order. Each has about nine steps, and none was replayed.

| | Default | Slowest not served first | Default | No grants | Slowest not served first | bfloat16 |
|---|--:|--:|--:|--:|--:|--:|
| Steps a minute, start included | 13.9 | 14.7 | 19.6 | 15.7 | 15.9 | 19.2 |
| In the second half | 18.2 | 17.3 | 20.4 | 16.1 | 17.4 | 24.4 |
| First step, s | 11.1 | 7.0 | 7.2 | 7.3 | 8.6 | 7.2 |

Both switches lost in the second halves, by no more than the two defaults differ, so both mechanisms stay with a weak case. Five runs of the six left some tasks without towers, so shares did move.
`3369f216` had not ended after 55 s and gave no figure. Slow machines and two copies were not run.

## How a trace makes the table

**Problem.** The first tables came from a script that knew the main job: it looked for `matmul` and `keep`. And a trace gave up after 10 s, so with 8 steps of `dlrm` in flight it ended before any traced step had run its towers.

**Phases.** Each instruction has a *role*, by its action. Following what each waited for last gives its *cargo*: inputs, values from shards, values from owners, or results. A phase is a role with a cargo, such as a receive of values from owners.
Time is cut at the last machine's end of the replicas, or of all operations if there are none. We did not build phases by hops, which would need every input of every instruction in the trace and would have no names.

**Waiting for what.** A gap in a machine's timeline goes to whatever its *own* critical path was doing at that moment. The step's one critical path would blame the slowest machine for everything, and the receive that ends a gap is often one that nothing needed.
The kernels' counters are the second witness, since our own spans cannot see the tunnels or stolen time.

**Why last.** The way to a phase's end has four parts: until its last input was sent, that transfer, work, and gaps. The reason is the part in which the last machine lost most to the median. A stalled agent shows as a slow transfer to it or from it, and the trace cannot tell which end stalled.

**What we had wrong.**

- "Replicas begin" was first the earliest operation that follows from a variable. That was 300 ms early, because ids come from a counter, which is a variable. It is now the first after the step before has ended there.
- "Shards have been read" came after the replicas' end, since an optimizer reads its state. It is now the sending of what was read.
- Clocks were only moved forward until nothing arrived early, which gave one direction of a link no time at all. The mean of that and its mirror image was still off by a whole hop for the two extreme machines. Each clock now goes to the middle of its room.
- An early read, a preview and a read of files had no cause, so paths ended there.

**What it cannot see.** Steps before and after the traced ones, whose ids and writes share the machines. So use 16 steps where many are in flight.

## Running the benchmarks on many machines

Copy to every machine the stripped `stepwise`, and a folder from `stepwise credentials secrets --user bench`. The client also needs the Python package. Make the bucket first.

```text
# on each of three masters
stepwise master --listen 0.0.0.0:7400 --advertise HOST:7400 --peers MASTERS --data EMPTY_FOLDER --store S3_URL --credentials secrets/node
# on 10 machines with --parameter-tasks 8, and on 50 with --compute-tasks 8
stepwise agent --join MASTERS --name HOST --listen 0.0.0.0:7401 --advertise HOST:7401 --credentials secrets/node TASKS
# on the client
export STEPWISE_ADDRESS=MASTERS STEPWISE_CREDENTIALS=secrets/users/bench
stepwise bench larkspur --connect MASTERS --parameter-tasks 80 --compute-tasks 400 --wait 60 --record all.record --json
stepwise trace --steps 16 -o /dev/null      # beside a second run, since it slows the first
stepwise bench larkspur --verify-record all.record      # anywhere, afterwards
```

[`dlrm`'s commands](../docs/performance.md#ranking-models) differ in the agents' flags. Writing its files takes about 20 s.

- Start the nodes afresh for each run, with a new prefix in the store. That takes 3 s, lets two builds take turns, and clears the marks of slow machines.
- Give each machine an S3 gateway of its own on loopback, or one gateway carries every save.
- A machine's first run of `dlrm` is its slowest to start, because its host has yet to back its memory.
- Name the sizes and `--wait`, or the benchmark starts with the machines that have joined so far.
