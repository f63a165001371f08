# Placing a step beside others, and one model that lost

*[One search](one-search.md) and [routing on tasks](routing-on-tasks.md) go on from here, and have the current figures.*

All figures are from a box of 32 cores that ran nothing else, though its host took up to a core and a half from it.

## Independent jobs

**Problem.** 38 of 60 small jobs ran on one parameter task while 48 compute tasks were idle. A task's load was a count of the
plans that touched it at all, squeezed so that no task looked over 1.5 times slower than another. With a sharded table every
parameter task had the same count, and ties went to the first. Forecasts ignored load, so no new plan ever promised a gain.

**Choice.** Each installed plan reports the share of each task that it uses, and the leader weighs that by how much of the last
ten seconds the plan had steps in flight (`demand.rs`). Both the search and the forecast stretch work on a task by what the other
plans want of it. Plans made at the same moment would still all pick the same idle task, so each gets its own tiny tie-break.
Replicas are placed as before, so that the main job goes on using every compute task.

**Result.** `stepwise bench jobs --seconds 4`, in turns: 3,205, 3,444 and 2,997 steps a second placed, against 4,097, 3,836 and
3,709 pinned. That is 84%, and the target is 90%. The fullest task had 6, 5 and 4 jobs. We think that jobs which are compiled
together start beside their weights on the 8 parameter tasks, and that 4 s is too short for all of them to move. We did not test
that. This run had the search that is described below.

## Many subsets of one model

The search took the same effort for a step that runs once as for one that runs all night. Now a step's first plan takes two
partitions and no local search, unless it creates variables, whose homes are for good. The search that follows a plan's second
review is thorough. `stepwise bench subsets` takes 4.4 s for 181 steps; we have no figure for that benchmark from before.
Reusing the placement of an earlier subset was not tried.

## One model and one search

We replaced the quick score, the rehearsal, the finalists and the factor against many processes by one estimator: a simulated
path and a tally of each process's work. Partitions and deals became mere starting points for one annealing search.
Commit f9d0993 has it, and the next one takes it out.

By the full forecast it was level with the old placer or a little better, except on `random`. Measured, it was not. These are
the times of `cost` over `hand`, one run of 2.5 s each on seeds 21 to 23, with the two placers taking turns:

| Family | Old placer | One model |
|---|---|---|
| `layered` | 1.27, 1.08, 1.14 | 1.24, 1.22, 1.11 |
| `branching` | 1.01, 1.06, 0.92 | 1.11, 1.14, 0.97 |
| `encoder-decoder` | 0.82, 0.92, 0.76 | 0.67, 0.86, 0.91 |
| `random` | 1.04, 1.27, 1.15 | 1.56, 2.02, 1.83 |

So the old placer stays, with its three searches. What we learned:

- One weight on transfers cannot serve both kinds of step. At 0.03 of their total time, `layered` spread over up to 36 tasks. At
  the 0.045 that we ran, `random` twice shrank to 6 or 8 tasks and was bound by them. The cost of many processes has to come
  from the model of wake-ups, and not from a weight.
- Under that model a partition still beat an annealed deal on `layered`, and still ran slower than its forecast.
- Annealing a partition's chain gained nothing, even by the model, in four graphs out of four.
- The forecast, before correction by pace, is still 25% to 60% low for `random` on 54 to 71 tasks.

## One box

`stepwise bench solo` made 188 steps a minute as one machine, and 1,708, 1,677 and 2,098 as 6, 8 and 12 without TLS, in one run of
4 s each. PyTorch made 1,060 in one run on that box, but 3,165 to 3,554 earlier on a quieter one, so we claim no win. As one
machine, the single agent routes, stitches and combines all 166,400 ids of a step on one thread: 84 ms in a trace on a busy box,
half of it routing, where the model expects under 16 ms for the whole step. The next thing to try is to split that level of the
exchange among the machine's tasks.
