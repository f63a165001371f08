# Agents run programs too

**Problem.** 400 towers and 80 shards are 32,000 pairs. Wired directly, even by hand, the main job ran at about
590 steps a minute on one box, and could not open its connections on real machines. Something on each machine has
to remove duplicate ids and sum gradients before they leave it. The question was what that something is.

**Options** (chosen by reasoning; the figures are from the hand-wired yardstick).

1. *One task on each machine relays for the rest*, over local sockets: about 2,050 steps a minute on one box, and
   about 800 on 60 machines. Every tensor is copied into and out of the kernel once more, and the relay's death
   takes its neighbours' traffic with it.
2. *An agent with built-in collectives* (lookup, all-reduce, broadcast). Each collective is then a small protocol of
   its own, with its own matching, cancelling and cleaning up, which is where TensorFlow's hangs come from.
3. *An agent that is one more executor.* The planner writes it a program like any task's, made of `Route`, `Stitch`,
   `Combine`, `TreeSum`, sends and receives.

**Choice: 3.** There is one mechanism for waiting and one for aborting. Trees, stripes and a second level of
exchange are changes to the planner alone, and the simulator covers them without knowing of them.

## Gradients travel without ids

The gradient of a lookup goes back along the way that its ids went. So one tree of `Route`s serves both: it hashes
and sorts the ids once, and keeps a map of who asked for what. `Stitch` copies rows back through the map and
`Combine` adds gradients forward through it. Ids depend on no weight, so all the hashing runs up to 16 steps ahead,
and only copying and adding is left on the chain.

The price is that ids are deduplicated for each *aligned subtree* of replicas on a machine, not for the machine as
a whole, because that is the unit in which floating-point sums may be formed. With replicas placed in aligned
blocks the two are the same.

## No credits

The design called for credit-based flow control, with credit reserved for the oldest step at every hop. We have
none. A receiver always drains its socket into the slots of a step, so no link ever waits on another and the oldest
step cannot be starved. Memory is bounded by the leader, which admits a fixed number of steps. The cost is that a
plan's tensors can be alive for all the steps in flight at once.
