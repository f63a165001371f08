# The agents on a Zen 3

**Problem.** Agents took 203 of the main job's 351 core-ms a step on 32 cores of a Zen 3, and a quarter of the cores were idle. We [had guessed](main-job-on-two-processors.md) that the parameter
agents' one thread was the bound. Nobody had profiled that processor.

**Method.** Each lever was put behind a switch, and each variant had a full-size cluster of its own, with shards of 5 MB and no saves. They took turns in blocks of 160 or 200 steps on a quiet box. Idle
clusters slow the one that runs, so tables cannot be compared with each other. The cluster that was started first had slower shards, by about 1% of a step.

## The chain

We sampled which role ran on each core, every half millisecond. The guess was wrong: parameter agents are idle for half of a step.

| Phase | ms of 13.6 | Cores at work |
|---|---|---|
| Compute machines, while parameter agents send and receive | 8 | Nearly all |
| The last compute agents sum and send | 1.5 | About 10 |
| Shards, 80 on 32 cores | 2 | About 25 |
| The last parameter agent stitches, and the first compute agents read | 2 | About 12 |

So the idle quarter is the way through the *last* compute agent, shard and parameter agent. The rest is processor time.

## Levers

These are medians and ranges of six blocks. The last row is in the commit "Try making each machine's piece just before its send".

| | ms a step | Agents' core-ms | Outcome |
|---|---|---|---|
| As it was | 17.0 (16.7 to 18.1) | 203 (201 to 208) | |
| ring's AES-GCM | 16.0 (15.7 to 17.6) | 183 (181 to 188) | Kept |
| TCP's usual timers on loopback | 16.6 (16.3 to 17.0) | 200 (199 to 206) | Kept |
| Large tensors sealed where they lie | 16.8 (16.4 to 17.0) | 201 (200 to 204) | Kept, since it is no more code. No gain is shown |
| Arrivals stored past the caches | 16.6 (16.6 to 17.7) | 200 (198 to 202) | Dropped. A second try gave 14.5 against 14.6 and 14.8 |
| Arrivals' places prefetched | 16.8 (16.4 to 17.2) | 203 (199 to 206) | Dropped |
| Each machine's piece made just before its send | 17.1 (17.0 to 18.4) | 209 (207 to 214) | Dropped |

| | ms a step | Agents' core-ms | Their switches | Outcome |
|---|---|---|---|---|
| As it was | 16.8 (16.5 to 17.3) | 206 (203 to 208) | 668 | |
| One wake-up for a fan-in, in compute agents | 16.3 (16.1 to 16.7) | 191 (190 to 195) | 444 | |
| And in parameter agents | 16.2 (16.1 to 16.6) | 191 (190 to 193) | 370 | Kept |
| Only once the fan-in has begun, and for 2 ms | 16.5 (16.3 to 16.8) | 200 (194 to 203) | 558 | Dropped |
| A cohort gets 15 ms | 16.7 (16.2 to 17.1) | 203 (199 to 208) | 653 | Dropped |

**The cipher** was 42 core-ms there. AWS-LC uses the vector AES instructions only with AVX-512, and ring uses them with AVX2. So [our move to AWS-LC](tls-in-one-buffer.md), which saved 3 core-ms
on a Zen 5, had cost 20 on a Zen 3. On a Zen 4 ring took 24 against 18, so each processor gets its quicker one. Both are rustls's own suites, and the wire is the same.

**Timers.** A least timeout of 8 ms also cuts the delay of acknowledgements to 4 ms. A link sent 1,110 packets for 603 with data, and now 510 for 411. Between real machines two packets in five are still
bare acknowledgements. That stays, as the price of a quick recovery from loss.

**Fan-ins.** This [had failed](waiting-beside-idle-cores.md) when a step had more frames and dense trees. Half of the gain is the sender's, which no longer wakes a core for each frame. It is on only
while a plan's machines share a host with too few cores, one plan is running, and five steps are in flight. With cores to spare, reading after the last frame would lengthen the chain (reasoned, not timed).
The plan must also route rows. `null` on 120 tasks took 16.5 ms a step with it (11.9 to 18.6) against 12.4 (10.1 to 15.4), on a host that took half of the time. Our guess is that launches set its pace.

**Pieces were our wrong guess.** The first parameter machine got its gradients 0.6 ms sooner, but only the last counts. And a turn for each piece cost more than warm data saved.

## Rows in frames of their own

Shards need only the rows' gradients, and dense weights are ready long before the rows. So frames of their own could fill the idle phases. They did not: the added frames cost as much. These are five blocks each,
with the switches of the commit "Try frames of their own for rows, and streaming stores".

| | ms a step | Agents' core-ms |
|---|---|---|
| One frame each way | 15.6 (15.0 to 16.8) | 174 |
| The rows' gradients go first, from the last 20 machines | 15.6 (15.5 to 16.8) | 178 |
| From all 50 | 15.9 (15.5 to 18.0) | 185 |
| Dense weights go first, to the first 20 machines | 15.9 (15.3 to 17.7) | 179 |
| To all 50 | 17.0 (16.1 to 17.3) | 191 |

Prefetching the rows of `combine` in batches cost 5 core-ms more. Numbering a route's ids in branch-free rounds took 10.4 ns an id against 9.7, alone on a Zen 4.

## What is left

The agents' core-ms a step, from one profile that slowed them by a tenth:

| Kernel | Dense gradients | Cipher | Copies | Row kernels | Routing | All else | Sum |
|---|---|---|---|---|---|---|---|
| 61 | 25 | 21 | 20 | 11 | 8 | 38 | 184 |

Only the 38 are the general machinery, with no function over 1.6. So an arena and frames without descriptions could not give the 120 that the target lacks, and we built neither.
About 7 of the copies are inside rustls 0.23, and its next release should not make them.

## Placing and scheduling, again

One cluster, with what was kept, took 12.5 to 12.8 ms a step in 290 to 302 core-ms. None of 22 variants was better by more than its four blocks differed.

| | ms a step | Core-ms |
|---|---|---|
| Each compute machine on one core, and parameter agents and shards pinned | 12.7 | 267 |
| Only shards pinned | 13.7 | 300 |
| Each compute machine on four cores | 14.6 | 273 |
| Compute machines at `nice` 8 | 12.8 | 293 |
| Slices of 20 ms; and of 0.1 ms on parameter machines | 12.7; 12.9 | 291; 293 |
| All under `SCHED_BATCH`, which [does harm beside other work](waking-tasks-together.md) | 12.2 | 287 |

The same 400 towers on 25 machines took 202 core-ms against 294, and on 13 machines 173, on 8 busy cores of a Zen 4. But the main job is defined to use all its tasks.

## The whole job afterwards

Runs of 45 s with one save, in turns on a quiet Zen 3 of 32 cores:

| Steps a minute | | | |
|---|---|---|---|
| `c0dd8f8d` | 4,122 | 4,075 | 4,402 |
| `1ba85748` | 3,033 | 3,160 | 3,229 |
| Hand-wired | 3,949 | 3,907 | 4,420 |

That is 1.34 times `1ba85748`, where it had been 1.28, and 1.03 times the hand-wired code, where it had been 0.97. So the whole job gained about 5%, which is half of what the short blocks had promised.
In its second 5 s, `heavy` made 144, 141 and 152 steps against 111, 112 and 122.
