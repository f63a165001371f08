# Owners: taking the parameter machines off the chain

*[Fewer frames](fewer-frames.md) has later figures. It changes how ids ride, how many owners there are, and which form is chosen.*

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

## What it gained

On 60 machines of 4 cores, in one sitting, in turns:

| | Steps a minute |
|---|---|
| `eaaa410`, 35 s with checkpoints | 930, 1,169, 864 |
| The cost model's choice, the same | 1,352, 1,650, 1,602 |
| Flat, and nested, once each for 8 s without saves | 1,618, and 1,670 |
| Bare frames, flat | 2,217, 1,901, 2,143 |
| Bare frames, nested | 2,004 |
| Hand-wired and fused | 2,573, 2,543, 1,762 |

The means give 1.55 times `eaaa410` (the medians 1.72) and 74% of the bare frames. So the target of 1.6 times is **not clearly met**, that of 85%
is missed, and the hand-wired code is still ahead. The forecast gave the busiest agent 7 ms and the busiest link 15 ms of the first run's 44 ms step, so we believe that most of the rest is the wait for
the slowest of 49 frames, twice a step. We did not trace it at that size.

On 5 compute machines and 1 parameter machine of 4 cores, in turns, without saves, in runs of 5 to 9 s. Each figure is one run.

| Steps a minute | Flat owners | Direct | `eaaa410` | Bare frames of flat owners |
|---|---|---|---|---|
| Plain | 6,603 | 2,956 | 3,190 | 6,088 |
| Links of 500 Mbit/s | 2,173 | | 908 | 1,589 |
| 0.5% loss | 5,713 and 5,647 | 2,739 | | 5,100 |

The engine can beat the replay because the replay does not overlap one step's traffic to the shards with the next one's.
With 10 and 2 machines in network namespaces, on links capped at 50 Mbit/s, the steady pace was about 250 steps a minute flat,
230 nested and 115 direct (one run each, on a busy box).

When one box poses as 60 machines, flat owners make about 2,000 steps a minute against 3,500 for the direct exchange, since there
the cores are the limit. So the planner does not offer owners to machines that share a host. With that, one box made 2,814, 3,588 and
3,875 against `eaaa410`'s 3,120, 3,338 and 3,717, timed alternately on a quiet machine.

## Tuning, timed alternately on a quiet machine

| Idea | Where | Without | With | Outcome |
|---|---|---|---|---|
| Hold the sums for the shards until the next step's values have left | 12 namespaces at 500 Mbit/s | 2,397, 2,411, 2,430 | 2,404, 2,360, 2,428 | Removed; it was in `308c9fa` |
| Hold them until the towers start | The same | The same | 2,359, 2,376, 2,382 | Never landed |
| Bring feeds in at a parameter machine, which is off the chain | 30 namespaces at 200 Mbit/s | 704, 754, 731, 736 | 771, 612, 764, 724 | Removed; it was in `cbaa03a` |
| Let ids that are far ahead ride with the chain's frames | 60 machines on one box | 2,036, 1,756, 2,013; and 1,301, 1,631, 1,861, 2,042 | 2,032, 2,091, 2,186; and 1,737, 1,864, 2,049, 2,158 | See below |
| The same | 12 namespaces at 500 Mbit/s | 2,391, 2,392, 2,440 | 2,404, 2,360, 2,428 | |

We guessed that the sums would delay the chain's frames, and that it would matter when they left. It made no difference.

Riding (`c94bc8b`) was ahead in six of seven pairs on one box, but the box drifted, and **its gain is inside the spread of the runs.**
It is meant for fifty real machines, where it saves each about 70 of its 180 writes a step (by count from the plan), and there it has not been
timed against its absence. It stays for now only because the figures for 60 machines were taken with it. If such a comparison shows nothing,
remove `agent/piggyback.rs` and the forecast's `RIDER_SHARE`.

## What the tests found

The streams of random trainers passed at once. The simulator did not: 4 of the first 400 seeds of `training` failed, because in a
nested exchange over uneven machines one agent can be two owners, and they shared their registers. Now every `Keep` has its own, and
the planner's tests check that. With each of the three rules removed in turn (`succession`, `early-read` and `last-write` in
`scripts/remove-rules`), 17, 74 and 27 of 200 seeds fail.

## Left undone

- `clip_norm` needs every gradient's norm, which still comes from the shards. Owners could sum it among themselves.
- A dense weight whose gradient is transposed after its sum is not row-wise, so that part of its update waits for its shard.
- The forecast guesses that half of a machine's rows are near, and never measures it. It has no term for the tail of a wide fan-in.
- A table has no owners if its shards are on more than 48 machines and its replicas on more than 128, since owners talk to every directory.
- Ids travel as 64 bits, three times. At 32 bits they would save about 3% of a compute machine's bytes.
- A new search drafts three exchanges, so for the main job it takes about 1.3 s where it took 0.4 s.
