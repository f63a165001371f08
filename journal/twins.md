# Twins: two machines for one part

*Twins have been replaced by [backups of whole parts](choosing-backups.md). This is the design that lost.*

**Problem.** Each hop of a step waits for the last of 50 machines. A prototype in which pairs of machines compute the same towers, with spare owners, took 11 to 14 ms a step where one machine for each took 25 to 88.
This is the first cut of that in the planner. **It is not whole, and no search chooses it.**

## What there is

`Choices::has_twins` has `partition::twins` give each machine that has replicas an idle one, the least steady first. So a plan on half of the machines becomes a plan of pairs, and one with a few idle machines protects its worst few.
The twin repeats the machine's *leaves*: all that its tasks do, and the work of its agent that the exchange has marked (`Work::is_of_leaf`). It is sent what they are sent, straight from the source, and sends to the **same receives**.

A receive already dropped a repeat, and we took it that no worker had to change. **That was wrong:** one that came after its step had ended there was kept as if it were early, until word of a later commit. The simulator
found such leftovers in 7 of 600 seeds, and an executor now remembers which steps it has launched. Routes number ids by their first mention, so one twin's ids go with the other's sums. Marks depend on timing,
but both get them from one directory. Messages never mix a leaf's tensors with an owner's, since only the first are repeated.

| Option | Verdict |
|---|---|
| A copy of a machine's whole plan, owners and all | Not built. Each owner would take in and send out twice the bytes |
| A made-up machine for each part, merged into its hosts as a `Takeover` merges | Not built. It is the cheapest way to change hosts, but forecasts and the count of memory need real tasks |
| Two receives, and an instruction that takes the first | Not built. It could compare the two, but a step could never end without its laggard |
| **A pass over the net that repeats marked work, and shares receives** | Kept. A missing mark costs only protection, and never a bit |

The planner's streams equal the serial run with twins in every form, and `Placer::Random` draws them for the simulator. With frames that take one tick, towers finish at least 10 of 16 steps in flight while a twinned machine is stalled, and at most 2 without.

## What it gained: nothing yet

Steps a minute on one quiet box, as 4 parameter and 24 compute machines of two tasks, with 24 towers. The agents of compute machines were frozen as real hosts had stalled. Each is a run of 4 s, in turns.

| | Calm | With stalls |
|---|---|---|
| Striped, on 12 machines | 18,031, 18,296, 17,404 | 11,431, 11,659, 13,305 |
| With twins | 16,013, 15,272, 15,869 | 10,667, 14,054, 13,819 |
| Flat, on 12 machines | 24,470, 23,564, 25,013 | 9,275, 12,834, 17,897 |
| With twins | 17,777, 16,963, 18,211 | 11,774, 13,094, 11,151 |

Twins cost 12 and 27% when all is calm, and their gain under stalls is inside the spread. We did not trace why. That build still passed launches through compute machines, most of the flat plan's 12 machines were owners, and 16 steps of 3 ms hide
no stall of over 50 ms. The build forced twins by an environment variable and had agents listen to every peer.

## What is missing, in the order to build it

1. **A commit waits for both twins.** Their receivers' "staged" already vouches for a part, so a twinned machine's own should not count, except that a check which feeds no write must still reach the root. Make that a transfer, with two senders like any other.
2. **A laggard must be able to skip.** Once commits pass it, it drops the steps at or below the watermark, and senders stop at two unanswered steps. Leaves keep nothing between steps, so it needs no catching up. An abort cannot wait for it either,
   so its frames must be refused by ticket. Then a dead twin is only a late one, and needs no new epoch.
3. **Owners have no twins,** and in a flat exchange they are 20 of 50 machines. A spare owner is a second host for an *end*. It is not this pass, because an end has registers: the owner sends it each step's sums, and it may serve only with no gap in them.
   Until then, let `appoint` choose owners among twins too, so that they are the steadiest of all the machines.
4. **The forecast counts twins' cost and not their gain.** `Costs::lateness` should take a pair for one machine that is late only when both are. `draft::search` can then offer twins for each packed placement.
5. **Nothing compares the two.** A receive that drops a repeat should first compare a digest, and stop the job with both machines' names.
6. **`agent::fan_ins` sleeps on one sender of each receive,** for up to 8 ms, on a box with few cores. It must listen to both.
7. **Machines that read Parquet or run stages get no twin,** since `Pure::is_repeatable` is false for those. For files it could be true once digests are compared.
8. A patch can hand a lost twin's work to an heir, but cannot move shards, since its editor takes each receive to have one send. Such a plan is repaired instead.

**A backup on request** is a twin whose programs are installed but not launched. Its receives and its edges are the same. What it adds is that senders keep a step's frames until the step commits, and that an owner which lacks one leaf asks for them to be
sent to the backup. The pass then has to allow a busy machine as a twin, which needs only that its tasks' memory is counted, as it is now.
