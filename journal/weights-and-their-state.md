# Weights follow their operations, with their state

**Problem.** A delay of 2 made a model of some hundreds of variables two to three times as slow, on one box.

**Method.** Runs of 3 s, in turns with `056eb8bc`, on 10 cores of a Zen 5 whose other cores were busy. The model is `irregular`'s `layered`, with 309 variables and another optimizer.
A step's time is the median latency over the 16 in flight.

## The cause

Our first guess was the record of each variable, which takes about 30 small operations. Those are under a tenth of a traced step. The plan showed the real cause: it used all 80 parameter tasks, and sent
50 MB a step. A new variable is placed along with its operations only if it has no constraint, and state is declared *near* its weight. That tied both to the homes that they had first been given.
So **every optimizer with state had the same fault, with no delay at all.** The benchmark uses plain SGD, and never met it.

Now variables that must be near each other move as one, along with the operations that are near them and the arithmetic of their updates. The search also divides the chain by the steps that overlap.
These were not timed apart.

| | ms a step, before | After | MB between machines, before | After |
|---|---|---|---|---|
| SGD | | 21.2, 18.9, 20.4 | | 0.9 to 2.7 |
| SGD, `delay=2` | 41.5, 44.3, 42.5 | 27.8, 30.2, 29.2 | 49 to 52 | 3.6 to 4.1 |
| Adam | 45.4, 45.4, 49.1 | 39.6, 35.2, 39.1 | 46 to 48 | 3.3 to 5.6 |

Ten cores bound all of these. Real links would have paid more for the bytes, but that was not timed.

**What is left** is memory traffic. A trace with the delay had 30 ms of writes and 13 of multiplications in 131, where one without had 3 and 2 in 56. Each stage after the first copies the one before, because a shard
owns its buffer, and the check of headroom makes one more pass. Letting two shards share a buffer would save the copies. It would also put a copy off until some later write, which has reserved no room for it. Not built.

## Packs of small variables

With replicas, whole variables are packed on a task up to 4 MiB, the largest first. So all 300 biases of a model, and half of its instructions, went to one task. A variable now also counts for the bytes that a task
could update while it starts that variable's instructions. This is a residual network of 300 layers of 64 units, under Adagrad, with 4 towers and 4 parameter tasks on one machine:

| ms a step | Before | After |
|---|---|---|
| No delay | 19.3, 17.0, 14.5 | 17.1, 16.2, 15.6 |
| `delay=2, after=5` | 13.3, 11.9, 13.7 | 9.2, 9.0, 10.1 |

A new pack still goes to the task with the most memory free, so several packs of biases can meet there.

## Shallow towers

The planner charged a hop for each of the optimizer's operations on pending rows, and took that for the longest path. They never leave their shards, and now count for none. Of 24 towers of one operation,
under six optimizers, 11 had missed the overlap, and now none does.
