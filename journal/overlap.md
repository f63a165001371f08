# Overlap in a step of `dlrm`

**Problem.** On 60 machines with links of 1 Gbit/s, a step of `dlrm` takes 2.9 s on calm hosts and 4.5 on busy ones, where its bytes need 1.23. [Its phases take turns](where-the-time-goes.md#dlrm-on-links-of-1-gbits).

## The best schedule, by hand

A compute machine sends 19 MB of gradients to the tables (0.15 s), 63 MB of dense gradients to their owners (0.5 s), and as an owner 63 MB of weights (0.5 s). It receives as much.
A busy parameter machine has two tables' sums, each 52 MB each way (0.42 s), and takes about 0.2 s to update one and pool it again. On calm hosts a machine's towers take 0.4 s: a third each for the forward pass, the inputs' gradients and the weights'.

| Seconds | A compute machine's cores | Its link, out | A parameter machine's link, in | Out |
|---|---|---|---|---|
| 0 to 0.27 | Forward, and the inputs' gradients | Later steps' ids | | |
| 0.27 to 0.69 | The weights' gradients, first layer first | Table A's gradients, and dense ones in the gaps | Table A | |
| 0.69 to 1.11 | Owners update | Table B's, the last dense ones, and the first weights | Table B | Table A's sums, from 0.89 |
| 1.11 to 1.42 | | The other weights, first layer first | Ids | Table A's, until 1.31 |
| 1.42 to 1.73 | The layers before the tables | | | Table B's, from 1.31 |

**So the best plain schedule takes 1.73 s, which is 35 steps a minute, and the tables set it.** The dense weights are back after 1.42. A table cannot be pooled until its last gradient has come, so only *different* tables can use the two directions at once.
With both tables arriving side by side it is 0.27 + 0.84 + 0.2 + 0.84, or 2.15 s.

Two things could go below 1.73. Four smaller parts on each parameter machine would make it 1.42, but each part adds a sum for every example. And machines could be staggered, so that those whose sums come first begin first. That brings the tables'
loop to 1.32, but lengthens the dense one by as much, since the last machine's gradients must reach the first. About 1.5 lies between the two.

**With one late machine** the others' bytes are through before it ends, and what is left is its own link: 0.15 s until the tables have all, 0.65 until the owners have, and 1.15 until its own weights are out. It should not be an owner.

## The trace, held to that

One step of the real run, on busy hosts. Times are seconds after the last machine made the tables' gradients, 0.2 s before its towers ended.

| | Should | Did | Why not |
|---|--:|--:|---|
| The large tables have its gradients | 0.15 | 0.93 | They were sent first, but its 59 sockets share the cable evenly, and each had taken all that it was given |
| The small tables' owners have its 14 KB | 0.2 | 1.59 | They were made last, and sat in a socket behind 2 MB |
| Owners have its dense gradients | 0.65 | 1.59 | 35 MB of the *next* step's weights went into the sockets ahead of them |
| The last weights have come | 1.15 | 1.71 | The same |
| The last sums of the large tables have come | 0.8 | 1.54 | The first row |
| The small tables' rows have come | 0.3 | 2.17 | The second row, and then two more hops behind other traffic, of 0.18 and 0.34 s |
| The first cross layer begins | 0.9 | 2.18 | It needs every table |

**Everything was sent in time, and nothing arrived in order.** Our queues never held anything: each link carries 1 to 2 MB a phase, and a socket takes 4.

The planner's order has two faults of its own. Urgency is the longest path to the end of *this* step, so it does not know that the small tables and the first layers are needed first in the next: the largest and last layer's gradient is made first.
And a machine's eight towers all run at once on its four cores, so none ends early.

## Slices and priorities: built, and taken out again

Both changes are in the history, and `512da646` takes them out. They gained nothing that we could show, and **neither has run on real machines.** No bit changed: all runs of one model had the same losses.

**Pacing (`1e5f4e94`).** Priorities within a link would do little, since the queue that matters is the machine's cable, and the kernel holds it. So an agent leaves only about 4 MB unacknowledged over all its links, and 256 KB on each.
Both windows grow with what has lately been acknowledged, so no speed is declared. The rest waits in the agent, oldest step first, and goes in slices. Frames under 48 KB overtake everything, and loopback is not paced.
In a model of one cable with 60 links, the first ten links' bytes are through after 118 ms in place of 640, and the cable stays full. Stalled links first starved all others there, so bytes stop counting after 100 to 200 ms.

**Order (`15946fff`).** In a step with large tensors, urgency goes on through what the step writes to the end of the next step.

**Method.** Twelve compute and two parameter machines were network namespaces on 10 cores of a busy box, with cables capped at 1 Gbit/s by the kernel. One build at `opt-level=1` had a switch for each change.
With `dlrm` itself the towers took 1.5 s of a step of 2.2 there, and pacing changed nothing: 2,190 and 2,350 ms against 2,200 and 2,290. So the model below has a sixteenth of the examples on a machine and four tables 64 times as wide.
Its links then carry what they do at full size: 142 MB from a compute machine, and 100 MB of sums each way for a parameter machine.

| Median ms between commits, runs of 10 steps in turns | Neither | Pacing | Order | Both |
|---|---|---|---|---|
| Equal machines | 2,287; 2,176; 2,286 | 2,249; 2,307 | 3,109 | 2,665; 2,297; 2,339 |
| The planner leaves out one machine's tasks, so shares are uneven | 2,574 | 2,496 | | 2,406 |
| One machine's tasks share a core with four busy loops | 2,126; 1,975 | 2,106; 2,108 | | 2,271; 2,139 |

The build was of before shares by speed. The box was shared, and the two worst runs came one after the other, so we do not trust the 3,109. The busy loops did not lengthen a step, so **the case of one late machine was never reproduced here.**

**The wrong guess** was that order matters whenever links are full. With equal machines the trace is already the hand's schedule: the second table's gradients end after 1.24 s, its update takes 0.26, its sums 0.43 and the towers 0.1 until their next gradients.
Only a parameter machine's link decides that, and 30 MB of dense sums for the shards share it here, against 6 at full size. Order matters where *one sender* is the bottleneck, as in the real trace above.

**What to do next,** in order:

1. Time both commits on 60 machines. By the real trace, pacing could bring the towers' start forward by up to 0.6 s behind a late machine. Shares by speed may have removed that machine by then.
2. Give each send a rank that holds across steps. By step alone, the sums that only the shards wait for go before the next step's weights.
3. Saves were not touched. Their bytes leave from the tasks, on sockets that the agent does not see, so they need a window that the agent lends them.
4. Below 1.73 s, only smaller parts of tables or staggered machines help.

## The first step

Three runs on the same machines, one after another, took 29.6, 23.9 and 16.9 s from an empty workspace to the first result.

| Seconds | First run | Second | Third |
|---|--:|--:|--:|
| Building the graph and compiling it | 12.0 | 10.2 | 7.0 |
| The first step's wait for shards | 8.0 | 5.3 | 1.8 |
| The step itself, where later ones took 4.5 | 9.6 | 8.3 | 7.9 |

**The target of 8 s is missed, and nothing was changed for it.** No one part of ours dominates.

- **Filling 97 GiB of tables is the host's time, and not ours.** It begins once the step is planned. On a virtual machine of the same kind, one core took 6 s to make 2 GB of rows that were new to its host: 91% in the kernel's clearing of pages, and 0.4 s in our code.
  A parameter machine has 2.4 GB a core. On memory that had been used before, the same took 1 s, which fits each run being quicker than the last. We had guessed the random numbers.
- **Planning takes 2.5 core-seconds** at full size, with no function over 6%, and building the graph 0.3. The masters had two cores, on hosts that stole much of their time. We did not find where the rest of the first row went.
- **The step itself** has no ids routed ahead, reads its windows, and takes every weight from the shards.

So 8 s needs a first step that does not wait for rows that it will not touch: a shard that makes unwritten rows when they are read, keeps written ones aside, and fills itself in the background. Rows are scattered, so making a page at its first use would not do.
Touching an agent's memory while it is idle would only move the time, and take memory that no job has asked for.
