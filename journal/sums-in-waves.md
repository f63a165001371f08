# Sums of bags cross the links in waves

**Problem.** On 60 machines with links of 1 Gbit/s, [`dlrm`](a-ranker-on-slow-links.md) took 2.5 s a step in float32 and 1.9 s in bfloat16, where its busiest link needs 1.3 and 0.7.
By arithmetic, the tables' chain accounts for all of that. In float32 a parameter machine sends sums for 0.84 s, towers run for about 0.4, gradients return for 0.84, and the update takes about 0.3.
Each table's sums were one message for a machine's eight towers, so no tower began until all could.

**Method.** `scripts/slow-network` ran a tenth of that cluster on six cores: one parameter machine, and five compute machines of eight towers.

```text
scripts/slow-network --mbit 500 --delay-ms 1 --read-root FOLDER 8 40 8 -- dlrm --most-rows 400000 --parts --examples 224 \
  --placer flat --in-flight 8 --save-every 0 --steps 14 --input-folder FOLDER --keep-input
```

So that six cores take about as long as a real machine's four, we halved the dense weights in our copy of the benchmark, with cross layers of rank 256 and a first top layer of 512.
A figure is the mean time between commits, from the fifth to the twelfth. Those with a tilde are read from the longest pauses of one run. The last loss was the same in all runs of a type.

| Seconds a step | float32 | bfloat16 |
|---|---|---|
| Before, with 3 steps in flight, as on the real machines | ~2.5 | |
| Before, with 8 | ~2.1, 2.22, 2.07 | ~1.6, 1.63, 1.59 |
| Waves, each in its earliest round | ~1.95 | ~1.6 |
| All tables in the same waves, and crossing rows in the first | 1.84, 1.90, 1.86 | 1.26, 1.33, 1.26 |
| The busiest sender's bytes alone | 1.44 | 0.92 |

So waves gain 14% and 25% in rate. The second to fourth steps are 0.1 to 0.8 s slower each, and we did not find out why. [Real machines](#on-real-machines) have not confirmed the gain.

## Three steps in flight were too few

Small tables have owners, which must see the ids of later steps. With three in flight those came too late, so rows were read from the shards after the step before had written them.
In a trace, that write came after all the dense sums that trail to the shards, and the next towers waited 2 s for it, in a step of 6. That was with the whole model, at 300 Mbit/s. Waves gained nothing there.

## Waves

A message now has all of a parameter machine's sums for one replica, and the replicas of each machine get theirs in one order on every link. Each returns its gradients in a message of its own.
A send waits for the tensors of the earlier waves, because several tasks make them and would otherwise race. Only messages that could have been one are ordered, so there can be no cycle.

**The first version gained little.** Messages are bundled by round, and a table with several shards takes more moves to sum than a table with one. So a link carried eight waves of thirteen sums, then one table's distinct rows,
and then eight waves of six sums. The first tower still began near the end. Sums now leave in the round in which they are needed, and rows that a whole machine needs join the first wave.
A test then showed that one table's replicas can differ in their rounds too, so those are levelled. That came after the timings above.

## What is left

- In float32 the dense cycle is now the longer one. A machine's sum of a layer needs its last tower, and the first layer's new weights are the last to return, so the forward pass overlaps none of them.
  Holding the top layers' weights back until the first ones' have left might gain 7%, by arithmetic. We did not build it.
- Serving whole machines in turn would need one queue for all of an agent's links, and by arithmetic gains no more than waves.
- In every run, machines were marked as slow for answering 200 to 300 ms late behind their own full links. Once the job was then planned onto three of its five compute machines. This switch never drops a packet, so its queues may be longer than real ones.

## On real machines

**Question.** With waves and 8 steps in flight, what does `dlrm` make on 60 machines of 4 cores, with links of 1 Gbit/s and a save each minute?
The targets are 35 steps a minute in float32 and 50 in bfloat16. Before, it made 20.2 and 26.2.

**Method.** We ran [the manual's job](../docs/performance.md#ranking-models) at `33bb0fa5` with `--in-flight 8`, once in bfloat16 and then once in float32, on one cluster. The store was SeaweedFS on 11 more machines.
Traffic went through tunnels that use the machines' own cores. There were no other runs. **The runs were not replayed,** so their bits are unchecked. Both losses fell, from 0.695 to 0.657 and 0.658.

**Both targets are missed, and both rates are lower than before.**

| | bfloat16 | float32 |
|---|---|---|
| Steps a minute, start included | **16.0:** 46 in 172 s | **14.3:** 43 in 181 s |
| From the first step to the first save | About 17 | About 15 |
| First step | After 27 s | After 25 s |
| Longest pause after it | 4.4 s | 7.7 s |
| Median latency of a step | 28 s | 30 s |
| Saves | 11.9 and 11.1 GB, in about 45 and 30 s | 11.9 and 10.6 GB, in about 30 and 25 s |
| Sent in a step: in all, and by the busiest machine | 4.7 GB, 83 MB | 8.9 GB, 163 MB |
| Machines marked as slow | None | One, for about 20 s, for answering 281 ms late. The plan was kept |
| Epochs ended | None | One, at the last step, when a compute machine was silent for 0.7 s |
| Steps lost | None | None |
| Stolen share of the time that a machine was not idle: least, median, most | 1%, 25%, 64% | 1%, 27%, 65% |

Stolen time is from `/proc/stat`: from boot to the end of the first run, and over 130 s in the middle of the second. Between the runs, 2 s of NumPy's matrix products on all four cores made 161 to 387 GFLOP/s a machine, with a median of 271.

**We infer that busy hosts set the pace, and not the links.** Half the bytes gained only 12%, and saves hardly changed the rate. In bfloat16, the leader blamed eight of the ten slowest steps first on one compute machine.
That machine had the most stolen time of the fifty, 61%, and made 170 GFLOP/s. In float32 it was idle for 16% of the time, where the median machine was for 58%. It is the one that was marked.

**So these runs do not say what waves gain on real links, and do not rule out that waves or 8 steps in flight cost time.** Neither the old build nor 3 in flight ran on this cluster, and the earlier runs' stolen time is not on record.
The next test should read stolen time first, and alternate the two builds on one cluster. Also open: with a tower on every compute task, the job waited for its slowest machine throughout.

## In turns on 12 machines, and removed

Two parameter and ten compute machines of 4 cores had links of 1 Gbit/s, and lost 1 to 6% of their time. Runs had 16 steps in bfloat16, 8 in flight and no saves, and only the masters, which plan, changed their build.
With waves they made 25.8, 26.1 and 26.6 steps a minute, and without 27.6, 26.5 and 28.0. The last losses were equal.

Computing probably set that pace, and such short runs charge waves for their slow first steps. So they may still gain where links are the limit, as they did on one box. But they lost every comparison on real machines, so we removed them,
with their tests and the judge's scenario. They are in `e7a86d4e`.
