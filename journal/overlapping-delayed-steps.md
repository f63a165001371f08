# Overlapping delayed steps

**Problem.** A delay of K lets K + 1 steps be on the chain at once only if nothing that updates the weights waits for a later gradient. Pending gradients are
separate variables that shift, so versions, the sequencer and commits needed no change. A ring in one variable would have chained every step, since a read waits
for the whole of the version before. The warm-up is what is hard: the same graph applies the step's own gradient at first, so the update depends on it for ever.

| Option | Outcome |
|---|---|
| Two compiled steps, and the client switches | Not built. The count of steps is in the workspace and goes back with a rollback, so the client cannot know it |
| Fixed room beside each shard, with rows that overflow applied at once | Not built. The answer would depend on the number of shards |
| **A choice that waits only for the input that it gives** | Kept. It is about 30 lines in the executor |

The planner takes a choice to pass over its first input if the second is a variable that the result does not go to. That guess steers only the forecast, the order of
reads and the leads of riders. Rounds of messages still count both inputs, or a warm-up could deadlock.

## Three things undid it in silence

Each gave the right answers at the old pace.

- **Fusion.** Steps overlapped until the third had ended, and the choice was then fused into a block, which waits for all its inputs. A test that counts hops found it only because it ran for more than one window.
- **A flag in the gradient's message.** `record[0]` was a lookup, so the planner took the record to be late, and bundled its flags with the gradients. The planner's own tests build the graph by hand, and passed.
  A run over slow links found it. The overlap in `explain()` is now 1 if a flag is late, and a test reads that for every optimizer.
- **Reads that are put off** until the gradient comes, to keep their rows in the cache. We saw this one by reading.

The checks of the dense gradients had also been scattered over six tasks, and now stay with their variables.

## Measured

With each frame taking one tick and nothing else any time, 12 steps take exactly 1 / (K + 1) of their ticks, in all four exchanges (`planner/tests/plans/delay.rs`).

`scripts/slow-network --delay-ms 50 --mbit 2000 4 16 2` ran the main job, once each on a busy box:

| | ms a step |
|---|---|
| No delay, two hops | 113 |
| A delay of 2 after 10 steps, with the flag in the gradient's message | 126 |
| The same, mended | 51 |

The forecast is 36. The rest is the window: from its launch to its answer a step takes about 16 hops, and the client keeps 16 in flight.

On 8 cores of one box, in turns, a step took 290, 289 and 270 core-ms with no delay, and 309, 289 and 266 with a delay of 2. It sent 0.01% more bytes. At 300 machines
the plan has 0.5% more frames. [On real machines](the-new-path-on-real-machines.md) the delay doubled the rate.
