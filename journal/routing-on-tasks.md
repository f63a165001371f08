# Routing on tasks, for the user with one box

**Problem.** `solo` is the main job's batch on one machine. It made 188 steps a minute, and about 2,100 when the box posed as 12 machines,
against 3,200 to 3,500 for tuned PyTorch. A trace showed why: every level of an exchange ran in an agent, so one thread routed, copied and
summed all 166,400 rows of a step.

## Options

| Design | For | Against |
|---|---|---|
| Several agents on a machine | It worked already | Rows cross sockets and TLS inside one box, and the user has to know |
| Threads in the agent | No change to plans | The executor is one thread by design, and the simulator could not run them. Rows would visit a third core between tower and shard |
| **The tasks route, and the agent passes addresses** | Only the planner changes. A tower's rows stay in its own cache | One tensor for each pair of a tower's task and a shard's task |

The first was measured earlier, the second was weighed on paper, and the third was built (`planner/lower/tasks.rs`). Each task routes its own ids. If a
shard is on another machine, one of the source machine's tasks merges that machine's ids for it, so no duplicate leaves a machine. The shard's task merges
the rest. A large dense sum is cut into stripes in the same way. The sums follow the same tree over replicas, so no bit changes.

The planner takes this form if it should be twice as quick as the agent, counting the agent's time to pass the tensors on. The main job's machines have
3,328 ids each and 80 shards to send them to, so they stay as they were.

## Then the wake-ups

With that, 16 + 16 tasks took 12.8 ms a step. The critical path had 4.6 and 2.8 ms *in transit* between the agent and a task, while half the cores were idle.
The system had queued several woken tasks on one core. We had [seen this before](waiting-beside-idle-cores.md), and [removed the remedy](pruning.md)
because it had served only a box that posed as 60 machines. Here it serves a real user. These are ms a step, two runs each, in turns on a quiet machine of 32 cores:

| Parameter + compute tasks | As it was | Confined to its own core while asleep | Pinned for good |
|---|---|---|---|
| 16 + 16 | 15.1, 14.3 | 12.7, 11.8 | 12.3, 11.7 |
| 32 + 32 | 11.8, 11.6 | 10.5, 10.4 | 10.0, 9.7 |

We kept the middle one (`node/affinity.rs`). A lasting pin was up to 6% quicker still, but it would trap a task behind any other program that wanted its core.
It is used only on a machine of 16 cores or more with at least half as many tasks, and only by a task whose bursts of work are long. It was not tried on smaller
machines at first, and [now serves long bursts there too](bags-and-many-tables.md).

One run each of other sizes gave 9.2 ms for 16 + 32, 9.1 for 24 + 25 and 9.3 for 31 + 25. `solo` now starts a compute task for each core, and half as many
parameter tasks.

## Result

`stepwise bench solo --seconds 33` made 5,831, 6,272 and 6,990 steps a minute, with TLS, three masters, a checkpoint and its first step included. PyTorch, in turns with it
on the same quiet machine, made 3,497, 3,873 and 3,865. That is 1.6 to 1.8 times, and the target of 2 is missed. A run of 40 steps on a smaller table equalled its serial replay.

**Wrong guesses.** We first priced the agent's dense sum as a pass over memory, 0.9 ms for 32 terms. It took 5 ms, since every term is in another core's cache.

**What limits it now.** A step is about 130 ms of instructions, of which products are 58, and writing and reading the shards' rows are 30. Towers and shards take
turns, so about half the cores are idle at any moment. Owners, or reading early the rows that the last step did not write, would overlap them. Neither was tried here.
[A later attempt](one-box-again.md) has newer figures.
