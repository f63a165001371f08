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

So waves gain 14% and 25% in rate. The second to fourth steps are 0.1 to 0.8 s slower each, and we did not find out why. This has not run on real machines.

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
