# One search, once the costs were right

[A later entry](linear-clustering.md) finds the causes of the results below, and replaces the list schedule and the sharing of fitted costs.

**Problem.** The placer ran three searches under three estimators, and then leaned on the forecast by a factor against many processes. [An attempt](placing-beside-others.md)
to keep one of each ran up to twice as slowly as the hand placement on `random`, and was taken out. It had changed the search, and assumed that the model's
*structure* was at fault. This time we first asked what the model really gets wrong.

## Measuring the model

We ran single candidates, frozen so that nothing planned them again: the hand placement, the old placer's choice, partitions at four scales, a list schedule, and an
annealed one. That made 48 plans over the four families, 2 or 3 s each, on a quiet machine of 32 cores. Some of them, in ms a step:

| Graph | Plan | Tasks | Measured | Forecast at first | Forecast from measured costs |
|---|---|---|---|---|---|
| `layered`, seed 32 | By hand | 16 | 16.3 | 12.7 | 17.1 |
| | Old placer | 13 | 24.5 | 14.6 | 21.8 |
| | Partition | 22 | 30.5 | 15.5 | 26.5 |
| | Finer partition | 38 | 33.1 | 15.3 | 29.0 |
| | List schedule | 12 | 28.8 | 19.3 | 29.6 |
| `random`, seed 31 | By hand | 24 | 5.8 | 7.9 | 6.0 |
| | Old placer | 89 | 6.7 | 3.9 | 4.7 |
| `encoder-decoder`, seed 31 | By hand | 5 | 118.5 | 62.2 | 116.7 |
| | Old placer | 8 | 71.2 | 50.3 | 69.3 |

**The structure was right, and the constants were wrong.** Given measured costs, the forecast was within 15% of all 32 plans that train. But variables are placed
before anything has been measured, and there the errors were large and one-sided:

- A product took 1.6 times its estimate, which had come from a warm cache on an idle host. That is most of the work, so the search undervalued running things side by side.
- A whole update took 0.4 times its estimate, and a shard's rows about three times theirs.
- A message took 13 to 42 µs, and not 14.
- A plan that is bound by the host's cores kept only about three quarters of them at work.
- The mean wake-up took 90 to 200 µs with up to 15 tasks, and mostly 270 to 770 with more.

## The design

With those corrected, one estimator judges everything (`singles/model`), and one annealing search improves it. The quick score, the local search, the finalists and the
factor are gone. The estimator is that of the first attempt, with two changes:

- **Its three limits are kept apart,** and joined by a soft maximum. The first attempt added a share of all transfers to the total. That suits a chain, where any transfer may
  be the late one, but it swamped a pipeline's short period, and that is why `random` shrank onto six tasks. The share now belongs to the path alone.
- **The search starts twice,** from the best partition and from the best list schedule, and moves the same small clusters in both. Before, a partition's own large clusters
  were moved, which gained nothing.

Three weights remain in the path's limit, for what a simulation of one lucky step cannot see. They were chosen by the forecast on seeds 31 to 33. The forecast of the
finished plan no longer chooses among placements. It still chooses the form of exchange, and whether a new plan replaces an old one.

These were tried by the forecast alone, on the same seeds:

| Variant | Outcome |
|---|---|
| No partition at all | Level on one box for steps that train, 10 to 40% worse for `random`, and up to 25% worse behind slow links |
| Six times the moves | 0 to 5% better, for 8 s of planning |
| A hotter search, or no charge for each process | No quicker, on up to twice the tasks and with far more bytes |
| A charge for a task that is freed only just in time | No better, even in a forecast with noisy times |
| Smaller clusters, and wider list schedules | No better |

## A hole that it found

The new search packs tasks tightly, and one run failed for want of memory. The planner had never counted the old value that a shard keeps when it is updated whole.
That now limits the steps in flight, and a new variable is given room for two old values.

## Result

**The code is simpler and the predictions are better, but on one box the placements are not better, and for `random` they are worse.** These are `cost` over `hand`, one run of
3 s each on seeds 51 to 53. The old placer's figures are from other sittings and seeds, so the two were not timed in turns.

| Family | One search | Old placer | One search, behind simulated links |
|---|---|---|---|
| `layered` | 1.21, 1.79, 1.38 | 1.08 to 1.53 | 0.77 |
| `branching` | 1.02, 1.00, 1.08 | 0.90 to 1.17 | 0.79 |
| `encoder-decoder` | 0.75, 0.96, 0.76 | 0.60 to 0.92 | 1.03 |
| `random` | 1.45, 1.79, 1.56 | 1.04 to 1.27 | 0.36 |

An earlier run of seed 51 gave 1.16 for `layered` and 1.06 for `branching`. It also found that the search refused a graph for which the greedy placer had room. The planner now falls
back on the simple placers.

**We did not find the cause for `random`.** With default costs the search's plans are forecast at about 5 ms, but here they were forecast at 9 to 11, and the hand's too was forecast
up to two thirds too high. The cluster carries the fitted costs of messages and frames from one workspace to the next, and `random` ran just after `encoder-decoder`, which sends almost
nothing to fit them by. Straight after `layered`, in a sitting with other differences, it took 0.96 and 1.25 times the hand's time. So the first thing to try is to weigh each
fit by how much it measured. The fallback may also have chosen the plan of 14 tasks on seed 52. A later look on a busy box did not reproduce that plan: running after
`encoder-decoder` raised the hand's forecast from 5.6 to 8.7 ms, but left ours at 5.

For `layered`, the forecast at first is level with the hand's and the run is not. A column on each task never makes one block wait for another, while our plans share tasks
between blocks that are due at nearly the same time. None of the variants above changed that. The old search with the corrected costs was level with the new one by the forecast,
and was never timed. It is in the history just before "Correct the costs of products and rows".

Predictions from measured costs are now within 5% for `larkspur` and `heavy`, where `heavy` was 30% low. [The page](../docs/placement.md#predictions) has them all.

## Independent jobs

A plan's demand on its tasks counted only once it was installed, and each search saw the demand as it stood when the search was *asked for*. So 60 jobs that were compiled
together all saw an idle cluster. Demand now counts from when a plan is made. A small plan whose tasks were taken while it waited is made again, up to five times.

The jobs now spread over 47 or 48 tasks at once. Three sittings gave 88% of the pinned rate (with only the second change), 94% and 89%, so the target of 90% is not reliably met. A few
jobs still share a parameter task with their weights, four or five on the fullest.

## Subsets of one model

A hasty plan now takes each operation's task from the workspace's last thorough search, if that had more than half of them (`planner/earlier.rs`). Steps number their nodes
differently, so an operation is known by a hash of what it does and all that it depends on. Before, two partitions took two thirds of the planner's 19 ms for each subset.

`stepwise bench subsets` went from 4.2 s to 2.8 s, in one run each. The rest is mostly not the search.
