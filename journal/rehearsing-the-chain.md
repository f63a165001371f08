# Rehearsing the chain

*The rehearsal is now [the only search](one-search.md), and that entry says why the forecast flattered some plans.*

**Problem.** On `layered` the partitioner's plans were predicted level with the hand placement, and ran 47-59% slower.
All measurements below are single runs of 2 or 3 s on 32 cores, in ms a step, so differences under 10% mean little.

**Where the time went.** On the critical path, half of it was spent in transit. A wake-up took 60-100 µs at the median,
as the model had it, but 1-3 ms at the 99th percentile while most cores were idle, and a critical path collects just
those. Pinning each busy task to a core took one plan from 23.8 to 19.9 and left the hand's at 15, so processes were
being woken on busy cores. A task also ran for up to 1 ms, or 4 ms at quarter speed, without looking at its messages.

**Our first guess was wrong:** that dearer hops would be enough. Seeds 1 and 2, where the hand took 14.8 and 17.6:

| Charged for | Tasks | Measured |
|---|---|---|
| As before | 24, 47 | 23.7, 27.4 |
| 50 µs more a hop, and bytes between tasks | 21, 21 | 24.1, 24.8 |
| 100 µs more, and slow tasks as slower still | 18, 16 | 22.3, 23.9 |
| 250 µs more | 15, 14 | 23.7, 24.2 |

Time in transit became time in queues. A cut counts every tensor that crosses it, where a step waits only for the
last, so the partitioner saves an early transfer by putting two blocks of one layer on one task.

**Searches that gained nothing,** by the forecast, over nine to twelve graphs. They were throwaway switches, and are not in the history.

- Twenty times the moves against the quick score. That score fell by up to 13%, on 75 to 120 tasks, and the forecast did not.
- Sharing each path's slack among its jobs, so that crowding is seen more sharply: 2% worse, on more tasks.
- Annealing a *partition* against a small simulation: 2-7% worse, and level with five times the effort or finer tuning.
- Dealing blocks out in order, with nothing after it: 15-20% worse.

**What worked** was the last two together. Operations are merged only while that saves more than running them side by
side could. Those blocks are dealt to a limited number of tasks in the order that a step reaches them. Then about
12,000 moves are each played through an outline of the chain, in which tasks finish what they have begun. One move
swaps two tasks' blocks from some time on, which repairs a bad turn without undoing all that follows it.

By the forecast this is no better than a partition. Measured, it is:

| `layered`, seeds 1, 2 and 3 | Tasks | Forecast | Measured |
|---|---|---|---|
| By hand | 15, 14, 14 | 12.7, 14.3, 15.1 | 19.1, 18.5, 20.2 |
| Partition | 26, 22, 23 | 15.3, 15.8, 17.3 | 35.2, 29.6, 37.6 |
| Rehearsed | 13, 18, 19 | 16.1, 17.8, 17.5 | 21.1, 24.7, 27.1 |
| By hand, with tasks that listen every 50 µs | 14, 14, 14 | 12.3, 15.9, 15.8 | 17.0, 19.6, 21.7 |
| Partition, the same | 16, 17, 18 | 14.5, 15.8, 17.5 | 24.9, 27.5, 30.2 |
| Rehearsed, the same | 10, 16, 16 | 15.4, 16.6, 18.4 | 21.9, 24.0, 27.5 |

In `branching` and `encoder-decoder` the partition was up to 8% quicker. So the rehearsed assignment is taken if its quick
score is within 12% on no more tasks, and otherwise the forecast decides. That rule is a patch: we did not find out why the
forecast flatters partitions more. The rehearsal about doubles the time to plan.

**In the runtime.** A task now looks for messages after any instruction that takes its turn past 50 µs. It also asks
Linux for a long slice, so that an agent which it wakes goes first: two plans went from 22.1 and 25.7 to 20.1 and 20.3,
and `larkspur` was no slower. Giving agents a short slice instead helped `layered` too, but seemed to cost `larkspur` 3-5%.
Pinning was left alone, since tasks would have to agree on cores with everything else on their host.

**Not tried:** running candidate plans on the live cluster. They differ mostly in their variables' homes, which a new plan cannot change.
