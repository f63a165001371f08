# Repairing a plan without a search

*Since then, a lost compute machine and a new leader need no repair before steps go on: see [patching and inheriting plans](patching-plans.md).*

**Problem.** Every fault, and every new leader, had the step planned from nothing: 1.4 to 2.7 s at 4,800 tasks. Owners then made it dearer, since a
search now lowers and forecasts each form of the exchange. And a workspace made one plan at a time, so a plan that was needed could wait behind a search
for a better one. That is how we read the pause of 22 s.

| Option | Why, or why not |
|---|---|
| Rename the lost machine to a spare in the installed programs | Its time follows the loss alone. But it needs a like spare, and does nothing for a failover, where one machine takes on another's shards, or for a new leader, which has no plan. Not built |
| Plan ahead, for each machine that might go | A plan for each machine, all stale at the next change. Not built |
| **Keep the search's decisions, and lower once** | One mechanism for all three cases |

A `Precedent` holds where each replica and single operation went, and the choices that forecasts made. `planner::repair` keeps all of that, moves only
what has lost its task, and builds one draft with no forecast. A precedent is a few kilobytes, so the leader puts it in the log, and the next leader
repairs from it too. It is only advice: a repair is checked against the constraints and the memory like any plan, and a search takes over if it fails.

A search without a spare gave all eight lost replicas to the first machine, which then had twice the work. A repair deals them to eight machines.

A needed plan now takes the place of a running search, whose result is known by its job's number and ignored.

**What is not done.** Lowering and installing still take time in proportion to the plan, and not to the loss.

## Figures

On a leader of two cores, for 144 tasks, a repair took 20 to 35 ms, and a search 0.12 to 1.3 s.

With 4,800 tasks on one quiet box posing as 150 machines, 5% of the compute machines were frozen and then the leader was killed (`scripts/rehearse 800 4000 150
--freeze --seconds 24`, changed to kill the leader). Of three alternate runs of each, only one of each reached its faults, so these are single runs:

| | `eaaa410` | With suspicion and repairs |
|---|---|---|
| Pause for the machines | 5.0 s | 2.2 s |
| Pause for the leader | 3.6 s | 1.9 s |
| Steps a minute, faults included | 207 | 257 |
| MB between machines a step | 310 | 447 |
| The other two runs | Both found tasks down at the start | One found tasks down at the start. One took 41 s to its first step, and we do not know why |

We think that the extra bytes are the price of dealing 192 replicas out singly, since each then sends a partial sum of its own. Dealing them out in aligned
blocks has not been tried.
