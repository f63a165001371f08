# Control flow and cancelling

## The problem
Branches and loops had to fit an engine whose planner, executor and commit protocol all assume that every
operation of a step runs exactly once. And a loop may never end, in a system that promises never to hang.

## One operation that holds bodies
`cond`, `while_loop` and `scan` are pure operations whose attributes are small graphs of pure operations.
The alternative is TensorFlow 1's: switch and merge nodes, dead tensors, and an iteration tag on every transfer.
It was not built. It lets one loop span tasks, but reaches into transfer keys, the pending counts and the meaning
of "staged". Holding bodies cost the planner one line (never fold one, or a constant loop would hang the leader).

The price is that a body cannot reach a shard. A lookup inside one reads the whole variable, unless its rows can be
[fetched beforehand](first-use.md#lookups-inside-loops-and-branches).

A function is traced straight into the enclosing graph, and the part that belongs to it is then lifted out. So
closures, `sw.grad` and random numbers needed no second way of building graphs. For a loop that part is whatever
depends on the carry, which hoists the rest for free. For a branch it is everything traced, since a branch
that is not taken must not fail.

Gradients work the forward body out again instead of keeping what it computed. A scan keeps only its carries,
and pays three forward passes for one backward one. That trade is reasoning, and was not measured.

## Loops run in slices
A loop is a state machine that gives up its turn after about 0.2 ms of counted work. A thread for each loop
was the other option, but the executor is run by the simulator too, and a thread cannot be dropped.

## Cancelling is ending the epoch
The leader already knew how to drop everything in flight and launch the innocent steps again, so a cancel is
that, minus one step. It needs no record of its own: if the answer is lost, the client sends the step again and
the cancel after it. Marking the call as passed in the log, as a failure is, would have been wrong for a step
that is not first in line: earlier steps that were sent again would be refused.

A closed connection cancels only if one of its running steps has a loop. Others end by themselves.

The simulator's training loop cancels steps too. In its first 30,000 seeds one broke the check of order: a client
cancelled request 17, crashed with 18 in flight, and on restarting submitted 17 again. The cluster did as it was
told, so the workload now remembers across a crash what it has given up. `sw.fit` cannot leave such a gap, since
on Ctrl-C it cancels all its steps, newest first.

## Conditional updates
The obvious `assign(where(c, x, v))` is wrong: `v` is the value from before the step, so with a false condition it
undoes an earlier update, as in `count.add(1)` and then a conditional reset. Assignments and scatters instead
get zero or one copies of their rows. Adds add `-0.0`, which unlike `0.0` changes no number.

## Fed intermediates
A gradient leaves out the sum that undoes a broadcast when two lengths are known to be equal. Feeding an
intermediate frees its lengths, so with `x` of length 1 and `h = f(x)` fed with length 2, the gradient with
respect to `x` came out with length 2. A step that has a gradient now checks that such lengths are still equal.
Steps without one may still differ, and broadcast.
