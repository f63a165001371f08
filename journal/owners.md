# Owners: taking the parameter machines off the chain

## The problem

Each training step must wait for the update of the step before. We call that path the *chain*. In the direct exchange
it runs from the towers to the shards and back, so ten parameter machines take in and send out everything that fifty
compute machines have to say. In one traced step on 60 machines, 34 of the chain's 38 ms were transit.

## Designs, tried as bare frames

Before building anything we sent each design's frames between real machines, with no arithmetic, encryption or commit.
In every design but the first, an *owner* is the agent of a compute machine that finishes the sum of some rows'
gradients, applies the update, and serves the new rows to the next step. A row is *near* if it is used again within two
steps. Flat designs send to the owner directly; nested ones merge groups of 8 machines first.

Steps a minute on 32 compute and 6 parameter machines of 4 cores. Each figure is one run of 80 to 150 steps, taken in
turns. (We made three rounds, but kept only the last one's output.)

| Design | MB out of the busiest machine | Plain | Links of 500 Mbit/s |
|---|---|---|---|
| Direct | 1.82 | 2,666 | 752 |
| **Owners of near rows, flat** | 0.95 | **3,728** | **1,919** |
| Owners of near rows, nested | 1.05 | 2,820 | 1,389 |
| Owners as a write-through cache of all rows, flat | 1.25 | 2,970 | 1,269 |
| The same, nested | 1.52 | 2,223 | 976 |
| The same, with cache misses sent down early | 1.52 | 2,331 | 903 |

The cache was our first choice, because it only looks back: no step needs to know of a later one, and it has a third
fewer frames. **The wrong guess was that frames matter more than bytes.** The time follows the bytes that pass through
the compute machines. (The replay is a little unfair to the flat cache, since it does not let one step's traffic to the
shards overlap the next one's traffic from them.) So we look ahead, and keep far rows away from the owners.

Also rejected, on paper: sending every gradient to the shards as before, and the near ones to owners as well. It only
looks back, but adds 11% to each compute machine's bytes and leaves the parameter machines' inbound links as they were.

## The design

Shards, versions, commits and checkpoints do not change. A shard still receives every step's summed gradient, applies
the update itself, and stages it. Owners repeat that update for the rows that the next steps want, like the forwarding
paths of a processor's pipeline. Nothing that they hold is ever the only copy.

**Successions.** The leader names a step's *predecessors* in its launch: the last few steps, if they were of the same plan,
in the same epoch, and nothing else has written any of the plan's variables since. Another session's write, a failed or
cancelled step, a new plan, a move and a restore all end the succession, and the next step has no predecessors. Since a
version names one value for good, this one rule is all that keeps the owners coherent. We considered letting each process
work the succession out from the launches that it has seen, but then safety would rest on their all having seen the same.

**Three instructions cross steps.** `Keep` stores a tensor under the step's ticket. `Recall` waits for what a predecessor
kept, and gives a default if there is no such predecessor. `Preview` gives what a later step has kept, if it comes in
time: it stops waiting once its own step is among the oldest that are running. What it gives is only a hint, so no result
depends on timing, and no step can wait for ever on a later one.

**Dense variables.** Their rows are divided among the owners. The sum over replicas becomes a reduce-scatter, each owner
runs the row-wise part of the update on its stripe and keeps the result, and the next step's read is an all-gather of
what was kept. A step without predecessors takes its stripes from the shard. Anything in the update that is not row-wise
is computed as before and sent to the owners.

**Tables.** The agent of each parameter machine is the *directory* for its rows:

1. Ids go to the directory as before. It marks a row that this step updates as *owned* if one of the next two steps is
   known to read it. It marks a row that this step reads as *near* if one of the last two steps wrote it, and the last
   such write was owned.
2. The marks go back, and each compute machine routes its ids again: marked ones to their owners, the rest to the shards.
   All of this needs only ids, so it runs steps ahead.
3. Far rows are read from the shard *early*, at any version since the last step that wrote one of them without an owner.
   The directory works out which step that is. With no later step in sight nothing is owned, that step is the one just
   before, and the exchange is the direct one.
4. A row that becomes owned is read early too, with its optimizer state, and lent to its owner.
5. An owner sums its rows' gradients, updates the rows and keeps them. The sums go on to the shards.

A row's owner is chosen by a hash of its id. Giving each owner part of one shard would save 900 small frames a step, but
tables whose ids are sorted by frequency would put all the near rows on one machine.

Every partial sum is still that of an aligned subtree of replicas, and owners run the same kernels as shards, so no bit
changes.

## Order of building

1. Slow and lossy links in the fault harness; streams of random training steps; the simulator's `training` family.
2. Successions, the three instructions, and dense owners.
3. Tables.
4. The forecast's edges between steps, and the choice among direct, flat and nested.
5. Real machines, then tuning and pruning.
