# Placing single operations

**Problem.** Earliest finish minimizes one step's latency. With 16 in flight, what counts is the largest of the chain
from variables to variables, the busiest task and the busiest agent. Placement must also be quick.

**Choice.** Several list schedules, from pure earliest finish to ones that cap each process's work; then hill climbing
on a quick score; then the few best, and both baselines, are lowered in full and the best prediction wins. Effort is
bounded by counts, not by a clock, so a plan can be repeated.

All figures here are the planner's own **predictions**, in ms a step, on the synthetic graph in its tests (lanes of
uneven matrix products that share some large weights). None has been measured on a cluster.

| Operations, tasks | cost | greedy | round robin | time to plan (cost) |
|---|---|---|---|---|
| 600, 32, no chain | 2.4 | 7.5 | 13.8 | |
| 600, 32, chained | 4.9 | 6.2 | 13.8 | |
| 3,000, 480, no chain | 10.1 | 18.9 | 10.9 | 0.7 s |
| 3,000, 480, chained | 13.1 | 18.1 | 13.6 | 0.8 s |
| 100,000, 480, chained | 62.9 | 63.0 | 92.8 | 9 s |

**What went wrong on the way.**

- *Trusting the quick score.* It has no queues at agents. Started from a different schedule, it settled on a plan that the
  full simulation put at 7.4 ms, against greedy's 6.1. Hence the finalists.
- *Chasing small gains.* It moved the mean of the losses onto a tower's task to save microseconds at one agent, which
  gave that tower another wake-up. A result must now beat the plain schedule by 2%.
- *Remaking values where they are used*, whenever that was cheaper than sending them. The scheduler does not see that
  work, and piled it on one task. Only what is cheaper than an empty message is remade now.
- *Spreading the makers of widely read tensors over machines in advance* made things worse (12.1 to 16.7 ms), and was removed.

**Still weak.** When large tensors have hundreds of readers, the result is little better than round robin: no single
move takes a tensor off a machine, so hill climbing finds no slope. Clustering readers by what they read, or a
multilevel partitioner, is the next thing to try.
