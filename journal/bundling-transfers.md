# Bundling transfers by round

**Problem.** A tower of the main job takes eight tensors and gives nine. With a message for each, that is 6,800
messages a step between towers and their agents, and each can be a wake-up. But merging sends is how a partitioner makes
cycles: if `a` waits for `b` to share its message, and `b` depends on `a`'s arrival, the step hangs. It can also tie
what could run ahead (ids) to what cannot (weights).

**Options** (compared by reasoning, not built).

1. *Coalesce at run time*, whatever happens to be ready. Needs no planning, but the weights and the rows arrive at
   different times, so a tower still wakes for each.
2. *Earliest rounds.* Number each move by the most moves on a path before it, and merge equal numbers on one link.
   No cycle is possible. But weights reach a machine several rounds before rows do, so those two never merge.
3. *Latest rounds.* Merges those, but a tower's loss and its gradients lead to different ends, and so part ways.
4. *Earliest on the way out of a process, latest on the way into a task.* Rounds still rise along every path.

**Choice: 4**, with two limits. Tensors that depend on a *late* variable (one whose update is far from its reads) never
share a message with those that do not, so the counter and the ids stay up to 16 steps ahead. And a large tensor
between two single operations always goes alone: equal rounds say nothing of equal times there.

A tower now has two receives and two sends. The whole plan, for 400 towers and 80 shards on 60 machines, has 1,845
messages inside machines and about 1,900 frames between them, of which 1,500 are the exchange's.

## Trees and stripes

Tensors that go to the same machines take one tree, chosen for their bytes together, so the five small dense variables
and the losses ride in the frames of the large one's first stripe. The shape is chosen as if for 64 machines whatever
their number. Choosing for the real number would let a source send more copies to more readers.

The default costs give the main job's 226 kB four stripes and a radix of 8. Those costs are estimates: none of this has
been compared with other shapes on a running cluster.

One mistake showed in predictions: every tree began at the lowest-numbered machine, which so relayed for all of them.
Starting each at a hash of its ends took 10% off the predicted step at one task a machine (5.84 to 5.27 ms).
