# Our own gap, and what the machines' hosts add

**Problem.** Where it may choose its machines, the engine took 21 to 24 ms a step on 60 real machines, and its design's bare frames 10 to 12. The target was 15.

**The questions for 60 machines.** One box has no links, and no stalled hosts to choose among.

1. Did planning again make the planner's choice slower?
2. How many owners, and how many machines?
3. Where does the time beyond the bare frames go?
4. Do backups and pairs gain what the prototype's did, and with which owners?
5. Does `dlrm` need its exchange picked by hand, and do pacing and order gain? [Overlap](overlap.md) has that answer.
6. Do the finished changes meet their targets, with saves and faults? [The tables](where-the-time-goes.md) have that one.

**Outcome.** Little of the gap was in our code. **It was one or two stalled parameter machines,** which no choice of compute machines and no backup covers. Without them a step took 14.1 ms in short blocks, and the bare frames 13.0. Whole runs on busier hosts [still miss the target](where-the-time-goes.md#with-backups-and-a-timetable-for-links).

**Method.** Clusters of several builds stayed up side by side, so that one client could give each setting a block in shuffled turns. A block is `larkspur` at full size in a fresh workspace, with no saves, less its first 20 and last 16 steps.
Figures are ms a step, and a single one is a geometric mean. Builds had no LTO, except `3369f216`. Each table is from one set of machines and a few minutes, and **no two tables can be compared.**

## Planning again neither loses nor gains

| Blocks of 10 s | | Mean | Median gap |
|---|---|--:|--:|
| `3369f216` | 17.1, 19.9, 18.4, 31.6 | 21.1 | 17.6 |
| `3552af84` | 19.9, 17.2, 17.6, 64.2 | 24.9 | 17.5 |
| The same with no recasts | 32.6, 12.2, 14.2, 27.7 | 19.9 | 17.1 |

The bare frames took 14.1 just after. In the block of 64, a parameter machine answered 47 ms late and kept its shards.

## Owners and machines, without backups

Five blocks of 3 s each, so a mean is good to 10 or 15%.

| Compute machines | 13 | 25 | 25 | 25 | 25 | 25, on 3 tasks each | 50 | 50 | 50 |
|---|--:|--:|--:|--:|--:|--:|--:|--:|--:|
| Owners | 13 | 6 | 11 | 16 | 25 | 16 | 12 | 20 | 32 |
| A step | 19.0 | 19.0 | 15.7 | 17.4 | 17.1 | 15.3 | 38.9 | 47.9 | 41.2 |

From 11 owners up their number does not show, so the weight of frames in that search hardly matters. Forecasts were about right on 50 machines, and 1.7 times too high on 25.

## The chain of an untraced step

A trace turns fusion off, and cannot see inside an agent's turn. So a temporary build had each agent note every sleep, read, turn and write for a second or two. We set the clocks by the quickest frames each way,
and walked back from the last gradient, always to whatever had come last. A transfer includes its receiver's waking.

| ms a step on that chain | 25 machines | 50 | 50, with backups | 25, with a stalled holder |
|---|--:|--:|--:|--:|
| Transfers of weights and near rows | 7.2 | 16.3 | 11.0 | 4.8 |
| Transfers of gradients | 7.8 | 6.7 | 7.2 | 6.0 |
| Tasks, with their wake-ups | 1.8 | 4.0 | 2.1 | 1.5 |
| Compute agents | 1.5 | 1.7 | 3.1 | 3.6 |
| Holders, and transfers to and from them | 0 | 0 | 1.2 | **10.3** |
| In all | 18.3 | 28.7 | 24.6 | 26.3 |
| Steps walked | 13 | 52 | 54 | 316 |

**Transfers are three quarters of the chain,** and the bare frames have those too. A typical one takes 2.1 ms, one in ten 5, and one in a hundred 14. Our own work on it is 3 to 6 ms, of which the prototype spends about 1.5.
An owner writes its 900 KB, encrypted, in 0.35 ms, and 24 frames share one turn. So we changed nothing in wake-ups, TLS, copies or frames.

**A holder's agent is the busiest thread:** 5 ms a step on a steady host, of which 3 are arithmetic on ids. One whose host took 65 to 77% of its time needed 22 ms of a step of 27, and hardly slept. That is throughput, which looking ahead cannot hide.
Two of ten were like that for all the eight minutes that we watched.

## Backups, and then the holders

Three blocks of 3.5 s each. The first two rows are of `603ce2b6`, and the others of `4f3e667d` with the sieve below.

| | Without backups | With them | And without the two stalled holders |
|---|--:|--:|--:|
| All tasks, 12 owners | 42.4 | 30.6, with 19% repeated | |
| 25 machines, 11 owners | 22.3 | 24.9 | |
| All tasks, 12 owners, minutes later | | 27.2 | **19.7** |
| 25 machines, and 12 owners with no towers | | 18.7 | **14.1** |
| 25 machines, no backups | | | 14.2 |

The slowest 1% of gaps fell from 106 to 47 ms on all tasks, and from 59 to 31 on 25. Just after, the prototype took 13.0 on its steadiest 24, and on all machines 16.9 with backups and 16.3 with spare owners too.
Pairs took 31 and 33 in a turn in which 25 plain machines took 20. A striped exchange with backups took 57, and repeated half of its work.

On busier hosts, with `23d4ea70`, all tasks took 34.6 with 12 owners, 41.5 with 20 and 50.5 with 28: an owner has no backup. The planner's 13 machines took 21.4, 25 with backups 22.3, and those with owners of their own 17.7.

## What changed

| Change | By itself |
|---|---|
| New shards avoid up to a fifth of the holders, if those are 1 ms late and four times the median. Before, that took 32 holders | The last column above, where we left the two out by hand: 25 to 28% |
| A directory, and an owner's search, sift ids through a bit for each hash before they try the table | A steady holder's arithmetic fell from 3.3 ms a step to 2.2, in records of different plans. We could not time its effect on a step |

Moving shards off a holder that stalls later is in [late and dead machines](late-and-dead.md).

## Wrong guesses

- **That a change of plan pauses for 300 ms.** Every early block with a change had such a gap, and we suspected new links or cold memory. A forced change to 25 fresh machines gave gaps of 86, 41, 52, 48 and 42 ms where 23 was usual, and
  the same when they were warm. The long stall brings on the recast, and not the other way round.
- **That stolen time of 70% is rare or brief.** Two of our three sets of machines had holders that were stalled for minutes.
- **That `--keyed 2` lost 3.5% on one box through its plan.** The two builds' plans have the same operations, frames and bytes. The cause is still not known.

## What stands in the way

- An owner that turns bad. One had 9 of 25 ms of the chain in one record, and another 15 of 37. Its measure takes seconds to move.
- Near rows are over half of what an owner sends on the chain, though only those written by the step just before have to wait for it. The rest could leave a step earlier.
- A holder's agent is one thread, and does all the routing for its eight tasks.
