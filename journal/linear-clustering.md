# Why one search lost to the hand, and what mended most of it

**Problem.** After [the change to one search](one-search.md), `irregular` on one box took 1.45 to 1.79 times as long as the hand placement on `random`, and 1.21 to 1.79
times on `layered`. We first asked whether the model ranks the hand placement correctly. We saved the planner's requests for seeds 51 to 56, and priced both placements
with no cluster running. The two families had different faults.

## `random`: costs that were fitted to another plan

A review explains all of a plan's processor time by its messages, frames and bytes, and the leader gave the last fit to every later search. `encoder-decoder` sends 16 frames in
a step of 60 ms, so whatever else its agents did was charged to those. A frame came out at 93 µs, where the default is 15 and a busy agent's is 3 to 8. The next search packed
`random` onto 18 tasks.

A step now keeps its own fit. Other steps get a mean of all fits, in which each cost weighs as much as its share of the time that was measured (`predict/overheads.rs`). Wake-ups
are passed on as they were last measured. With the first of those changes, `random` took 1.00, 0.98, 1.12 and 0.89 times the hand's time on seeds 51 to 54.

The model also priced the hand's busiest agent at 8 ms in a step that took 6, because an agent that is never idle handles messages in batches. That spread plans over
16 machines. These variants were timed once each on seeds 51 to 53, on a quiet machine, in ms:

| Variant | Tasks | Step |
|---|---|---|
| By hand | 24 or 25 | 5.6, 6.3, 6.0 |
| The model as it was | 38 to 48 | 5.6, 6.2, 6.7 |
| A charge for more processes than cores | 26 to 31 | 6.1, 6.1, 6.3 |
| That, and cheaper agents, which we kept | 26 to 34 | 6.0, 5.9, 5.4 |
| Cheaper agents, and six times the charge | 24 or 25 | 6.4, 5.8, 6.6 |

The differences are hardly larger than the noise. What was kept halves only an agent's fixed costs, where the trial took 45% off all of them.

## `layered`: the search

Here the model was right. It priced the hand's placement at 26.0 and the search's at 28.9 on seed 52, and five times the moves did not help. Printing the clusters showed why.
Merging in pairs had gathered the slices and gradient sums of several blocks in one cluster, which was then a detour between two others. The figures are the forecast's
geometric mean over six seeds, in ms:

| Start | Forecast |
|---|---|
| By hand | 18.5 |
| Partition or list schedule, as before | 20.3 |
| Linear clustering: the fewest paths that cover the clusters, each path on one task | 19.3 |
| That, with small operations then moved to where they cut least | 21.1 |
| That, with small operations grouped by the direction of their edges, each join with its first reader | 20.1 |
| The same, each join with its costliest reader | 18.0 |
| The same, with the model's changes above | 17.6 |

Our wrong guess was that a smaller cut is a better cluster. A cut is the same whether an activation function runs with its layer or with one reader, and the path is not.
The list scheduler no longer won on any graph, and `15a11a6` removed it. Giving the partitioner the same groups made `encoder-decoder` 11% worse. Doubling the charge for each
process gained nothing.

**The forecast now favours our placement, and one box still does not.** Timed in turns on seeds 81 to 84, `layered` took 1.27, 1.20, 1.00 and 1.16 times the hand's time, and
`random` 1.18, 1.10, 1.12 and 1.04. Other work was taking that host's cores. Two earlier runs on a quiet one gave 1.12 and 1.40 for `layered`, each as a cluster's first job.
The likeliest cause is that the search fits its plan to estimated times, and shares a task between blocks that only just miss each other. A column never has to.

## Real machines

The search did not know that a machine's tasks share its cores. On six machines of one core, merely offering a second task on each made the forecast for `encoder-decoder`
132 ms instead of 94. The simulation now has cores, and seating counts a machine's load. That gave 94 again, and 10 to 20% on machines of two cores and eight tasks.

On six real machines (`80d256a`, seeds 71 to 74), the placer took 0.62 to 1.01 times the hand's time in [all 16 pairs](../docs/placement.md#against-a-hand-placement). Two more
runs were checked against a serial one. Three of the hand's `layered` runs were forecast at 140 to 197 ms and took 54 to 68. The leader had logged a machine as 17 to 19 ms late
during the sitting, and a forecast charges such a lag to every frame, which is probably why.

The main job's programs for 60 machines of 4 cores, at the costs assumed for a network, are the same to the byte under the old search and the new.

## Independent jobs: still missed

| Change | Share of the pinned rate | Most jobs on a task |
|---|---|---|
| None, in a driver of our own | 102%, 95% | 5, 8 |
| The model takes other plans' use of the host's cores into account (dropped) | 95%, 104% | 6, 6 |
| Work beside other plans also pays for delaying them (`15a11a6`), in `bench jobs` | 83% | 6, 6, 3 |
| That, no shared wake-ups, and ten lost races in place of five (`08a9251`), on a busy host | 78% | 4, 2, 2 |

The jobs now spread about as evenly as by hand and are no faster, so **the spread was not the cause, and these changes may have cost something.** The rows are from different
sittings. One plan that we read made its random inputs on its parameter task and sent 565 kB a step, against 74 kB when pinned. That shortens its own step, and loads agents
that all jobs share. Agents are not counted in other plans' demand, which is the next thing to try.

We then took back the charge for delaying others and the longer races (`fc42332`), and timed that code alternately with `114e55a`, which has none of this entry's changes. Each figure is
one `stepwise bench jobs --seconds 4` on a quiet machine.

| | Share of the pinned rate | Steps a second with no hints, in the first turn | In the two later turns |
|---|---|---|---|
| `114e55a` | 97%, 95%, 91% | 4,286, 4,106, 3,935 | 3,367 to 4,279, median 3,991 |
| `d116474`'s changes, with both taken back | 84%, 90%, 76% | 4,325, 3,727, 4,012 | 3,433 to 4,017, median 3,651 |

**So there is a regression, and those two changes were not all of it.** Most of the loss comes after the first turn, once the leader has fitted costs to pass on. That points to the mean
of fits (`da39eb6`) or the unshared wake-ups (`08a9251`), but we have tested neither. In one run on a busy machine, 17 to 22 of the 60 jobs had most of their products on the eight parameter
tasks, 12 to 18 had them on two tasks, and 51 made their random inputs on a parameter task. A pinned job does none of that.

We then shared the wake-ups again, and timed that alternately with the code before, on a quiet machine. `random` has one fresh seed a round.

| | Share of the pinned rate | Median steps a second in the later turns | `random`, over the hand's time |
|---|---|---|---|
| Wake-ups not shared | 84%, 81%, 88% | 3,893 | 1.05, 0.94, 1.13 |
| **Shared** | 88%, 90%, 87% | 4,325 | 1.12, 0.96, 0.86 |

The ranges overlap, so this is weak evidence. But keeping them apart had never shown a gain either, so they are shared. The rest of the way to `114e55a`'s 95% is unexplained.

## A stranger's three jobs

- **The stencil** was slow because the last shard's edge row shared a message with its part of the fetched sum, so its neighbour waited for all its work. Edges now go alone.
  The plain stencil took 4.7, 7.0 and 4.9 ms, against 4.9, 6.3 and 3.9 for four variables and 5.0, 4.8 and 3.0 pinned.
- **The experts** took 12.9, 11.8 and 12.9 ms, against 14.6, 15.2 and 14.0 by hand, now that masks share their length in the guess. They still send 3.5 times the bytes, because
  their weights stay on parameter tasks.
- **K-means** took 22 to 23 ms against 9 by hand, and was not changed. Its four shards use four cores where the hand uses twelve, and its sums by segments go from shard to shard
  to keep their bits. Its form with four variables took 18 to 23 ms and sent 6 to 26 MB a step, where it once sent 0.2. The variants take turns on the same four tasks, so it was
  probably moved away from demand that had already ended. Taking back the two changes above mended that: two runs sent 75 kB a step, beside two runs with them that sent 1.6 to 19 MB.

## A plan that passes the memory check and then fails: not mended

The hand's `encoder-decoder` passes the planner's check on seeds 61, 82 and 84, and then raises `StepFailed` with a single step in flight. This is older than the changes above, since the same
command also fails for memory at `114e55a`. The check adds up the tensors that are alive if each task runs in its order of urgency. We found three reasons why a task holds more, or may:

- By urgency, most terms of a weight's gradient are made before any is added, and how many are alive at once depends on timing. On seed 61 the check counted 26.9 MB, and the step asked for 31.5.
- An old version of every weight, 4 to 6 MB here, often counts against the task while a step runs. The check leaves it out of a refusal. We did not find out what holds it.
- The sums of gradients are not pinned with their weights, and a cautious search puts them on another task. The check frees a term when it is sent, and its sender probably pays until it has been added.

A plan with room for only one step now runs first whatever frees as much as it makes (`d116474`). On seed 61 that takes the counted peak to 13.9 MB. These are the task memories, in MiB and in
steps of 2, at which a plan for five seats on one machine was accepted and then failed:

| Seed | Before | After |
|---|---|---|
| 61 | 30 to 34 | None |
| 82 | 34 to 46 | 34 to 40 |
| 84 | 38 to 46 | 38 to 40 |
| 1 | 36 to 44 | 36 to 40 |

The benchmark's three seeds then ran, and equalled the serial run, on a busy machine. **On a quiet one all three still failed.** We also tried accepting every plan that fits in the new order. Seed 82 then
ran in 32 MiB, but failed in 22 to 28, where it had been refused. That only moves the trouble, and it would keep the planner from falling back on a more cautious placement.

No count that assumes an order can be a bound, because a task runs whatever is ready. The next thing to try is for the leader to plan again when a single step runs out of memory, counting that
task as smaller by what was missing. The step would then end in a placement that runs, or in a `PlacementError`. That has [since been done](bugs/plan_passes_the_memory_check_and_never_runs.md).

## Predictions

`null` and `gangs` were predicted 33% and 31% too slow from measured costs. Their fitted jitter was over 100 µs, and the forecast takes the worst of hundreds of draws from it. At
60 µs both were within 11%, so on one host the fit now stops at 75. That was chosen on those very runs. The only sitting since was on a busy host, where nearly everything was
predicted too fast, and `random` by more than before.
