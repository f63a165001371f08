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
