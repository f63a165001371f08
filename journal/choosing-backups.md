# Choosing backups: the planner's side

**Problem.** On 50 real machines with replicas, each step waited twice for the latest. Two or three machines had 60% of that wait, and which ones changed within a minute. [Twins](twins.md) had repeated
a machine's leaves inside the net, but a commit waited for both, and no search chose them. The planner had to say who repeats whom, who is excused from "staged", and whether it pays. [The worker's side](laggards.md) does the rest.

## What is repeated

| Unit | Verdict |
|---|---|
| Marked work, copied in the net, with two sends to a receive | The twins, deleted in `264373dd`. The mark ran through all of `lower`, bundles had to keep marked tensors apart, and patches could not edit such plans |
| A standby's instructions inside its buddy's programs, behind a gate | Not built. Dense weights would travel once, and an owner's replicas could be covered. But "staged" would depend on which instructions had run |
| **A machine's whole part, copied as it is** | Kept. It is a pass over the finished net (`cover`), no program changes, and a draft is judged with and without it |

What that gives up: a woken host is sent the dense weights a second time, and **an owner's replicas have no backup.** A sleeping backup costs no frame and no byte, apart from launches to idle hosts.

A part is *bound*, and has no backup, if it touches a shard or a register, has feeds or fetches, or runs a stage. A reader of files is not bound, since any machine may be given a replica and so has the files.
Its second window is counted, at four times a window's rows, which is a guess. A reader of a bucket is bound unless backups are asked for, because they double the downloads.

**Nothing may be left that only the late machine runs.** One backward pass finds the work that no send to another machine is sure to wait for: a check that feeds no write, or what a `Choose` may pass over. A signal from behind it goes to the root.
The benchmarks have none. The tests go back over the finished programs of every plan, by another route, and must reach every instruction of an excused part.

Hosts are idle machines first, then those with replicas, then owners, with one guest each. Idle ones are taken only if backups were asked for: they are those that a plan has left out for their stalls, and
bringing them in paused commits for 300 ms. The least steady part chooses first. A host must be allowed by the user's constraints, and must have room for both parts in every step in flight. So backups
never cost a step in flight, and a model that fitted still fits. There are none while the cluster has a cut, since any machine may then have to pass launches on.

A patch that edits only holders keeps the backups. A takeover drops them, and the repair that follows brings them back.

## On 60 real machines

Mean ms a step of the main job, as the geometric mean of three blocks of 3.5 s in shuffled turns, with no saves. Compare only within a column. Two of the ten parameter machines had two thirds of their time stolen, and were left out for the last.

| | `603ce2b6` | `4f3e667d` | Later | Without those two |
|---|--:|--:|--:|--:|
| All 50, no backups | 42.4 | | | |
| All 50, backups, 12 owners | 30.6 | | 27.2 | **19.7** |
| The same with 8 owners | 30.4 | | | |
| All 50, striped, backups | 57 | | | |
| The steadiest 25, no backups | 22.3 | 19.9 | | **14.2** |
| The same with backups | 24.9 | | | |
| 25 with backups, and 12 owners that have no replicas | | 29.7 | 18.7 | **14.1** |
| The same with no backups | | 35.1 | | |
| Pairs: 25 machines and 15 twins | | 33.1 | | |
| Pairs: 13, 13 twins, and 10 owners with no replicas | | 31.2 | | |

Backups repeated 19% of the work in the second row. Just after the last column, the prototype's bare frames took 16.9 ms with backups on all machines, and 13.0 on the steadiest 24.

- **With every machine at work, backups are worth 1.4 times.** On the steadiest half they gain nothing in the mean.
- **Pairs lost** to 25 machines with no cover at all, though they were the prototype's best design. There they had spare owners. No search offers them.
- **Owners on machines of their own** (`owners_on="idle"`) were our favourite: all replicas are covered, and the busiest link is forecast at 1.3 MB against 2.3. They tied once, with a better slowest 1% (31 ms against 40), and lost once.
- **Owners on the holders** would leave only ten machines uncovered. They were forecast at 34 ms against 19, and the striped exchange, which has the same machines on its chain, took 57. They are in `dae8c9e8`, and were taken out without a run.

A later sitting had busy hosts, with a quarter of the median machine's time stolen. These are the three blocks of `23d4ea70`, and their mean:

| | ms a step |
|---|---|
| All 50 with backups: 12 owners | 24, 43, 40: **34.6** |
| 20 owners, which the search then took | 32, 62, 36: 41.5 |
| 28 owners | 44, 51, 57: 50.5 |
| The search's free choice: 13 machines, no backups | 14.5, 19.2, 35.3: 21.4 |
| 25 machines, 16 of them owners, with backups | 18.5, 23.8, 25.3: 22.3 |
| 25 with backups, and 12 owners that have no replicas | 18.4, 16.1, 18.8: **17.7** |

In one record, **the last gradient at an owner came from another owner's own replicas in 65% of steps.** No measure shows that, since owners are the steadiest. Two rules follow from it, and neither had been timed as a default when this was written.

- With backups, the search for the number of owners multiplies its score by one plus the share of machines that have none. The main job then has 14 owners.
- Where a free plan would leave machines out, a quarter of all become owners with no replicas, unless that is forecast 15% slower. That design has lost one turn, tied one and won one, and had the shorter tail in the last two. The 15% is a judgement, and no fit.

## The forecast

The wait for the latest machine is a norm of the machines' latenesses. A part with a backup counts in it only for the chance that its host is late too. Parts whose backups sleep add one more term: 40% of their own norm, and never more than half a step.
Backups also cost 4% of a step. They are chosen if the gain is larger, by the chain's time alone, so that it takes no second forecast. Every recast decides again.

**The first default chose worse than before,** on real machines: all 50 with no backups, in three runs of three. There were two faults.

1. One late holder, at 44 ms, hid all the others in the norm, so neither backups nor fewer machines seemed to gain. No plan can leave a holder, so those now have a norm of their own, which is added. Where rows have owners it counts for a fifth, since
   two such holders cost 8 ms.
2. We had only capped the loss at half a step, and taken shorter stalls to gain nothing. With a forecast step of 35 ms that left no gain at all. Backups in fact removed about 60% of what 50 machines lose beside 25. That is one figure from one sitting.

A third showed on one box, where the default sometimes never took backups. We had taken the chance that a host is late too as its lateness over the step's time, which is 1 for a step that is shorter than the stalls. It now goes by the lateness alone.
That cause is read from the code, and has a test; the runs that missed were not traced.

On a crowded box of ten cores, calm steps were 6% slower with backups. The 4% is between that and real machines, whose cores are idle.

**Noise.** A forecast timed the last commit of one window from that of the window before. Simulated commits come in bursts, such as gaps of 20, 6, 36, 33 and 20 ms, which gave 29.7. It now compares the windows' means, which gives 25.1 and is exact for bursts that repeat.
A line through all the commits would be a quarter too low for those. Over 16 recasts for random latenesses, the forecast without lateness now ranged from 2% below the old plan's to 8% above.

**The charge for frames** had been set to 4 to keep a test's number of owners. These are five blocks of 3 s each, with no backups, and a noise of 10 to 15%:

| Machines and owners | 25 and 6 | 11 | 16 | 25 | 50 and 12 | 20 | 32 |
|---|--:|--:|--:|--:|--:|--:|--:|
| Measured | 19.0 | 15.7 | 17.4 | 17.1 | 38.9 | 47.9 | 41.2 |
| Forecast | 37 | 30 | 26 | 26 | 46 | 44 | 41 |

With a frame at 80 µs and a free scale for each number of machines, the error is 11.6% with no charge, 8.0% at 2, 7.2% at 4 and 9.5% at 8. The least is at 3.6, which is the new value. Anything from 2 to 6 is as good within the noise.

## The defaults

`16f2ae6e` took turns with `3369f216` on the busiest hosts yet, where bare frames on the steadiest 24 took 19.1 ms. It has other changes too. These are the first two turns, in steps a minute, new against old.
On all tasks they were 1,349 against 794 and 1,630 against 888. On the planner's choice they were 1,838 against 1,261 and 1,887 against 1,826. Two runs equal their replays.

On one calm box of ten cores, with 28 machines and a debug build, the default took no backups in three runs of three. With each of 16 machines frozen for a tenth of the time, a step took 1.55, 2.12 and 1.97 times a calm one, at a load of about 100.
The full-size job was not timed on one box, calm or stalled, and its variations were only checked against their replays.

## Not done

- An owner that dies or stalls is not covered, and ends an epoch as before. A model on recorded stalls gave spare owners 2% once owners are the steadiest, so they were not built.
- No backups are chosen above 128 machines. A host of a relay needs its guest's links too, and a repair, which chooses hosts afresh, made 15,590 new links beside 26,280. Hosts should be siblings in the tree, and be kept in the precedent. [That has since been done](hundreds-of-machines.md).
- A step with no replicas, such as `irregular`, gets none unasked. A part is seen to be late only beside others like it.
- The forecast is 1.7 times too high on 25 machines, and its lateness too low on 50. A sleeping thread does not see a machine that is late in receiving.
