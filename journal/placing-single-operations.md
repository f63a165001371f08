# Placing single operations

*Its quick score, its finalists and its search were replaced by [one search](one-search.md).*

**Problem.** Earliest finish minimizes one step's latency. With 16 in flight, what counts is the largest of the chain
from variables to variables, the busiest task, the busiest agent and the host's cores. Placement must also be quick.

The first placer was list scheduling with caps, then hill climbing. On a synthetic graph with widely read tensors it
predicted only 4-8% over round robin. So we wrote the four `irregular` families and their hand placements first, and
have not changed them since the first placer ran on them. On a busy box that placer took 64 ms a step on `layered`
and 60 on `branching`, where the hand placement took 14 and 16. It used 334 and 241 tasks; the hand used 15 and 29.

**Two causes.** New variables were spread over the parameter tasks *before* any operation was placed, so weights or
activations crossed machines whatever came after. And no move of one operation takes a tensor off a machine, so hill
climbing found no slope.

**Designs.** All of these place new, unconstrained variables along with the operations. Commit 89a8f74 has them all,
behind the environment switches `START`, `ATTEMPTS` and `EFFORT`. The figures are **predictions**, in ms a step, for
seeds 1 and 2 on the benchmark's 480 tasks with default costs. docs/placement.md has measurements.

| Design | layered | branching | encoder-decoder | random | to plan |
|---|---|---|---|---|---|
| Round robin | 39, 42 | 28, 25 | 186, 172 | 11, 20 | 0.05 s |
| Greedy | 73, 57 | 39, 36 | 72, 69 | 36, 43 | 0.05 s |
| By hand | 10.6, 12.1 | 7.3, 7.0 | 79, 59 | 6.0, 6.5 | |
| Capped list schedules | 20.7, 20.3 | 12.3, 12.0 | 71, 67 | 9.6, 9.9 | 0.4 s |
| Those, then search by single operations | 18.1, 18.2 | 11.8, 11.8 | 71, 58 | 5.7, 6.1 | 1.2 s |
| Those, then search by whole clusters | 15.8, 17.5 | 9.1, 8.5 | 58, 51 | 4.9, 5.5 | 1.3 s |
| Multilevel partitioning, 16 attempts | 10.8, 11.3 | 6.5, 6.3 | 57, 46 | 4.0, 4.0 | 0.4 s |
| The same, 70 attempts | 10.4, 11.3 | 6.5, 6.4 | 57, 46 | 3.8, 4.0 | 0.9 s |
| 16 attempts, then search | 10.1, 10.6 | 6.5, 6.3 | 57, 46 | 3.8, 3.9 | 1.3 s |
| 16 attempts, then five times the search | 9.9, 11.0 | 6.5, 6.3 | 57, 46 | 3.9, 3.9 | 4 s |

**Choice.** Multilevel hypergraph partitioning, with a short search after it. The capped list schedules went in 80f6600.

- A tensor is one net, charged once for each further task and each further machine, as the runtime charges it. So there
  is one pass for both levels, not machines first and tasks second.
- Balance in total is not enough for a training step: two branches that run *at the same time* must not share a task,
  while a layer's forward and backward halves should. Each job's work is spread over the phases of the step in which it
  could run, and crowding is charged by phase. With no chain all phases are alike, and this is plain balance.
- How many tasks to use is not known, so several target periods are tried and the quick score picks.
- The search gains 0-6% here. It stays, with less effort, because it alone sees agents and replicas.

**What went wrong on the way.**

- *Trusting the quick score.* It has no queues at agents, and in half the cases above the search improved it while the
  full prediction got no better. Hence the finalists, which are lowered in full.
- *Simulating a step first come, first served.* Real tasks run the most urgent thing first. That made the chain look
  up to 45% longer than the simulation by priority does, and changed which finalist won.
- *Chasing small gains.* The mean of the losses moved onto a tower's task to save microseconds at one agent, which
  gave that tower another wake-up. A result must beat the plain schedule by 2%.
- *Remaking values where they are used*, whenever that was cheaper than sending them. The scheduler does not see that
  work, and piled it on one task. Only what is cheaper than an empty message is remade now.

**Memory.** Counting every output for the whole step would refuse graphs that run well (reasoned, not tried). A finished
plan is checked by the lifetimes of its tensors, in each task's order. One step must fit, and the leader launches only
as many as do. The search uses a rougher figure, and starts again with the full sum if its result is refused.

**Our predictions flattered it.** They put it level with the hand placement on `layered`. Measured on an idle box it was
about 50% slower there, with two or three times the tasks. [rehearsing-the-chain](rehearsing-the-chain.md) goes on from here.

**Still weak.** Variables are placed once, with the costs known at that moment, and a later plan has to work round
them. The partitioner does not balance agents. Results vary by about 10% with its dice.
