# Taking far rows, launches and sums off the chain

**Problem.** On 25 of 50 real machines, `3369f216` took 25 ms a step and its design's bare frames 10 to 12. In one trace, far rows came last in a third of the steps, and 11 ms passed
between the owners' update and the next towers. The target was 15 ms.

**Outcome.** Far rows now come three to four steps early. **The target is missed, and real machines show no gain beyond their drift.** What is left is the wait for the latest machine with replicas.

## What changed

| Change | Why |
|---|---|
| A plan has a *reach*: half of the steps in flight, from 2 to 8 | Rows could leave their shards only two steps early, and a shard writes more than a step late. That hid about one step |
| A directory stops waiting for later ids when the steps before it are one more than those that it has seen | Rows leave as early as the lesser of the two allows. With 16 in flight each is about 5, and both shrink together when the window drains |
| Such a plan's window is refilled a step at a time | A quarter at a time kept up to three steps from being launched |
| Far rows leave with their marks (`Action::Unmarked`), and a task gets their ids at once | See the first wrong guess |
| Launches and "staged" pass only through holders, with up to 32 children each. Between hosts, feeds enter at a holder | No machine with replicas can then hold up another's launch. The main job's tree was so already, so this gains it nothing. Every machine still reports, so a commit means what it did |
| An owner's sums wait until its agent has nothing to do, for 2 ms at most (`agent::trailing`) | They left before the next step's values, which cost a steady machine 0.7 ms and a stalled one up to 17 |

**Looking 8 steps ahead does not hide 8 steps.** The marks of a step's writes need the ids of the steps after it, so looking ahead and being early share the 12 or so steps whose ids have come.
With no delays but the hops, towers go on for at least 6 steps without any one holder (`tests/plans/chain.rs`).

A launch may name fewer predecessors than its plan reaches, as when an old master inherits a new plan. That is safe: the steps beyond count as before the succession, and no early read goes back past the oldest that is named.
Without the rules `kept-within-reach` and `far-order`, 50 and 175 of 300 seeds fail.

## Questions for 60 machines

One box has no links and no stalled hosts, and choosing 25 steady machines needs 50 to choose from. The machines had 4 cores, on shared hosts, and their traffic went through tunnels.

### What does each change gain?

Designs took turns in blocks of 90 steps, with shards of 20 MB, on the machines that a trace had found steadiest 2 to 30 s before. All send far rows with their marks.

| ms a step | Four rounds | Mean |
|---|---|--:|
| Reach 2, refilled by quarters, sums first | 25.8, 31.9, 49.8, 38.9 | 36.6 |
| Reach 8, refilled singly | 19.9, 44.3, 25.3, 31.4 | 30.2 |
| **And sums trail** | 21.2, 37.9, 19.5, 23.7 | **25.6** |
| That with reach 4 | 23.4, 40.8, 20.2, 31.8 | 29.1 |
| With 14 owners in place of about 22 | 19.3, 33.5, 25.6, 23.6 | 25.5 |
| On 2 tasks of each machine in place of 8 | 22.3, 53.0, 21.3, 37.4 | 33.5 |
| On 13 machines in place of 25 | 20.0, 26.1, 21.6, 20.3 | 22.0 |

Bare frames took 13.2. The rounds differ by more than the designs do, so this gives a direction and no figure.

We also joined 12 + 4 namespaces by links of 1 ms and 200 MB/s, with a step of 24 towers, and froze the holders' agents as the four worst real machines had stalled. Each figure is four blocks, ± 0.3 ms.

| ms a step | Reach 2, by quarters | Singly | Reach 4 | Reach 8 | And sums trail |
|---|--:|--:|--:|--:|--:|
| Calm | 10.1 | 10.3 | 10.5 | 10.7 | 10.0 |
| Holders stall | 11.1 | 11.5 | 11.2 | 11.8 | 11.5 |

**There a longer reach gains nothing.** It costs about 4% when calm, which trailing wins back. An earlier, shorter run had 12.4 against 12.0, and one trace shows a stall of ten steps with no gap between towers.
We have not explained the averages. These stalls take up to a third of the time, and each also holds up commits, which drains the window that would hide the next.

### Where does the merged engine stand?

This is `7f563ce3`, which also has the new exchange tree and the new choice of machines. Runs took turns, each with 16 in flight and a save, for 30 s on the planner's choice and 24 s on all tasks.
The first run, of 710 steps, equals its serial replay.

| Steps a minute | `3369f216` | `7f563ce3` | Its median gap between commits, and the slowest 1%, in ms |
|---|---|---|---|
| The planner's 25 machines | 2,550, 3,872, 2,182: 20.9 ms | 1,404, 2,569, 3,644: **23.6 ms** | 25 and 297; 19 and 106; 14 and 64 |
| All 480 tasks | 1,741, 1,508, 2,038: 34.0 ms | 1,708, 2,211, 1,853: **31.2 ms** | 28 and 145; 25 and 81; 30 and 98 |

Bare frames on the steadiest 24 took 10.5, 9.3 and 12.6 ms. The limit is about 8: two hops of 0.8 ms, 1 MB and 45 frames from each machine, and 1 ms of arithmetic.
**The new engine lost two turns of three on the planner's choice, so a loss there is not ruled out.** Its busiest machine sends 2.3 MB where the old one's sent 1.7, since it has 11 owners and more near rows.
On like machines, 11 owners took 16.7, 35.6 and 20.2 ms and twice as many 23.5, 27.0 and 21.8, which decides nothing.

| ms after the last tower of the step before | 25 machines, 23 steps: half | 90% | Last | All tasks, 15 steps: half | 90% | Last |
|---|--:|--:|--:|--:|--:|--:|
| The launch has come | -291 | -289 | -283 | -650 | -648 | -633 |
| Far rows have come | -81 | -78 | -73 | -216 | -213 | -199 |
| Gradients of the step before are sent | -9.8 | -6.1 | 3.3 | -23.3 | -18.7 | 5.9 |
| Owners have updated | 6.9 | 9.2 | 10.1 | 13.2 | 16.0 | 21.5 |
| Towers begin | 13.7 | 15.5 | 20.6 | 26.3 | 28.6 | 46.6 |
| Towers end | 14.6 | 17.6 | **25.0** | 27.1 | 30.8 | **50.8** |

Those were traced runs with no saves. Up to the 90%, machines with replicas were 11% computing, 25% sending, 0% on disk and 64% waiting, of which 39 points were for transfers between others. On all tasks those are 4, 28, 0 and 68%.
On 25 machines, **one machine was last in 17 of 23 steps,** by 12 ms, because it was paused or its transfers were slow. On all tasks two were last in 13 of 15, by 25 ms. A transfer that a machine waited for took 3.8 ms, and 15 at the slowest 1%.

### One box

`00fa0d3f` and `088dd6f0` took turns on 32 quiet cores, in runs of 4 to 10 s.

| Steps a minute | Before | After |
|---|---|---|
| `larkspur` | 2,873, 4,350, 4,375 | 3,892, 4,270, 4,313 |
| `irregular` | 2,888, 2,996, 2,852 | 2,922, 3,205, 4,261 |
| `--input feed` | 4,027, 3,956, 3,894 | 3,705, 3,682, 4,018 |
| `--placer flat` | 2,597, 2,858, 2,844 | 2,838, 2,881, 3,031 |
| The same, with every agent frozen as a real machine was | 1,687, 1,936, 1,926: 65 to 68% | 2,038, 2,089, 1,988: 66 to 73% |

The target for the last row was 85%, which needs the work of stalled machines to be repeated. Feeds seem to have lost 6% by entering at a holder, so on one host they enter beside replicas again. That was not timed afresh.
With each of 16 machines frozen for a tenth of the time, a step took 5.6 times as long as a calm one before and 5.5 after, in one run each. The target of 2 needs repeated work too.

## Wrong guesses

- **That a longer reach would be enough.** By itself it gained nothing. Marks, far ids and their way to the task each rode on the next frame, and the frames that carried marks were far rows, which waited for marks. Five steps passed between a verdict and its read. Now less than one does.
- **That far rows were the 11 ms.** In the next trace of the old design they were never late. A steady machine takes 3.7 ms from weights to gradients and 1.2 as an owner, and its hops 1.5 to 3: about 11 ms in all, as the bare frames take. The rest is the latest machine.
- **That steady machines stay so.** The 25 with the least stolen time took 65 ms a step a few minutes later, where all 50 had taken 57. One went from 1% stolen to 70%. The bare frames choose again every few seconds.
- **That fewer tasks, and so fewer wake-ups, would be quicker.** See the first table. Cohorts, fan-ins and deferred sends were left alone: the last two do not act between hosts with one copy.

## Not done

- **Ids before their launch.** A step could make the ids of a later one as a hint, if they follow from a counter. That would hide 8 steps and not 5, but it doubles the work on ids and does nothing for feeds.
- **A cheaper directory.** At reach 8 a verdict takes 1.8 ms where it took 0.6, and an owner's two searches 0.7 where they took 0.14. A table that lasts from step to step would make both independent of the reach.
- **The number of owners is not settled.** With far ids off the holders' links, forecasts preferred 28 owners to 20. We weighted frames four times (`FRAME_PENALTY`) to keep 20, with no measurement behind the number, and 25 machines then got 11.
- **Repeating a late machine's work,** which is what stands in the way. [Its design](laggards.md) is written.
