# One box again: two targets that still stand

**Problem.** On one box the main job was 5 to 19% slower than `eaaa410`, and `solo` made 1.6 to 1.8 times PyTorch's rate where it should make twice.
Neither target was met. Unless said otherwise, figures are milliseconds a step without the first step, from three rounds of 300 to 500 steps. They were timed
in turns on a machine of 32 virtual cores (AMD EPYC) that ran nothing else, with a smaller table and no checkpoint. Tables cannot be compared with each other.

## The main job

The plan is the same as `eaaa410`'s: 1,908 frames and 1,845 messages a step. So we ran both builds at once on a busy Xeon, with 160 tasks each, and took each role's
processor time for a committed step, twice.

| Core-milliseconds a step | Agents | Towers | Parameter tasks |
|---|---|---|---|
| `eaaa410` | 36.7, 38.0 | 18.0, 18.2 | 7.1, 7.8 |
| Now | 46.7, 48.9 | 23.9, 25.1 | 9.3, 9.8 |

Every role takes about 30% more, and the profile has no new peak. In profiles of `eaaa410` and of a build from after [the pruning](pruning.md), of about 250 and 290
core-milliseconds, copies in agents rose from 11 to 22, allocation from 5 to over 14, and rustls's own code added about 5. Those are the TLS records and the heap that were removed.
They account for most of the agents' rise, and for about half of the tasks'. We did not find the rest.

| Variant | Rounds | |
|---|---|---|
| As it was | 18.7, 17.3, 17.7 | |
| The system's allocator | 16.9, 16.9, 17.3 | Not taken, see below |
| The same, on huge pages | 17.5, 17.7, 16.8 | |
| The same, with longer free lists too | 17.0, 17.0, 16.8 | |
| The system's allocator, and tasks under `SCHED_BATCH` | 17.1, 18.3, 17.4 | |

| Variant | Rounds | |
|---|---|---|
| As it was | 17.0, 18.8, 17.6 | |
| **TLS records of 8 KiB** | 16.8, 16.8, 16.8 | Kept |
| Of 4 KiB | 16.5, 17.2, 17.1 | |
| Agents with slices of 300 µs | 17.5, 17.8, 18.8 | |

- **Smaller records.** rustls reads 4 KiB at a time into a buffer that it grows for each record and shrinks after each burst, and it makes one more buffer at each end. We
  suppose that smaller ones are found in the cache more often. The gain is close to the noise, and the processor times on the busy Xeon did not show it. It costs 0.13% more
  bytes, and was not timed between real machines.
- **The system's allocator** has now been ahead in all six rounds of two sittings, here by 2 to 10%, with 0.4 GiB less. It would also serve the planner's threads and hold the old rows of long saves, and
  every figure for those was taken with mimalloc. A third sitting, [below](#a-quiet-host), did not bear the gain out.
- **rustls's unbuffered interface** was read again. It saves a copy on the way in and adds one on the way out.

## `solo`

| Variant | Rounds |
|---|---|
| As it was: 16 parameter and 32 compute tasks | 11.0 (the first, and cold), 8.7, 8.9 |
| The system's allocator | 10.9, 9.0, 8.9 |
| Parameter tasks woken on every other core | 10.3, 9.5, 9.2 |
| And tasks that spin for 3 ms before they sleep | 10.0, 9.8, 9.6 |
| 25 + 25 tasks, and an agent that never sleeps | 10.4, 9.8, 10.1 |
| Each of 32 tasks holds both a shard and a tower | 10.1, 9.8, 10.2 |
| And they are pinned, and spin | 9.7, 10.1, 9.8 |
| Each of 25 holds both | 9.7, 9.3, 9.6 |
| And they are pinned, and they and the agent spin | 8.3, 8.3, 8.3 |

**The wrong guess** was that wake-ups were what is left. With a core for every process and none ever asleep, a step is only 6% quicker, which is not worth a machine that spins.

A trace then showed two waits on the chain. A tower's rows shared a message with its dense gradients, so the shards waited for its largest product. And a shard read
the optimizer's rows [only once their gradient had come](waiting-beside-idle-cores.md), though here it is idle before that.

| Variant | Rounds | |
|---|---|---|
| As it was | 10.1, 8.6, 8.7 | |
| Rows in messages of their own | 9.5, 8.5, 8.7 | |
| **And the optimizer's rows read early** | 9.8, 8.2, 8.5 | Kept, on one machine only |
| And an agent with slices of 100 µs | 12.4, 8.3, 8.5 | |
| And parameter tasks with slices of 700 µs | 11.1, 8.7, 9.6 | |
| With the agent's slices, 26 + 25 tasks | 10.3, 8.7, 8.7 | |
| With the agent's slices, 26 + 32 tasks | 9.1, 8.9, 9.9 | |

What was kept gained 3, 5 and 3% in its rounds, which is less than the rounds differ from each other. The dropped variants were switches of a few lines each, and were not landed.

**What limits it.** A step is 120 ms of instructions, of which products are 54 and the shards' reads and writes 23. Towers and shards still take turns, for about 3 ms
each. Between them the agent's one thread passes on about 2,000 tensors, which took it 3.5 ms a step on the Xeon. More shards shorten their turn and lengthen the agent's. Not tried: reading early the rows that the last step did not write, products that
read a concatenation's parts where they lie (3% of the work), and tasks that lend to each other without the agent.

## The result, at full size

These are steps a minute with a checkpoint and the first step, in turns, and `4ecb4f1` is the nearest commit. The host kept our cores waiting for 31 to 83 s in each of our runs, and 10 to 48 s in
the rivals' shorter ones, where the trials above mostly had 1 to 8.

| | Ours | The rival | |
|---|---|---|---|
| `larkspur`, 20 s, against `eaaa410` | 2,726, 2,429, 2,407 | 3,048, 2,866, 3,254 | 11, 15 and 26% slower |
| `solo`, 33 s, against PyTorch for 7 s | 5,298, 5,404, 5,988 | 3,909, 3,405, 3,529 | 1.4 to 1.7 times |

Both are worse than in the sitting before, so neither gain above shows here. We put that down to the host, but could not repeat it on a quiet one. Run at once on the Xeon, the builds from just before and
after our last changes took the same processor time a step, within 2%.

## A quiet host

We then repeated the main job at `d90fdb3`, on a host that kept our cores waiting for only 2 to 14 s a round. The two allocators took turns to go first.

| Steps a minute | `larkspur`, 20 s with a checkpoint | Its memory | `solo`, 7 s | `null`, 3 s |
|---|---|---|---|---|
| `eaaa410` | 3,329, 3,651, 3,925 | 10.6 GiB | | |
| mimalloc, as released | 3,014, 3,088, 3,100 | 10.1 GiB | 5,693, 6,798, 5,914 | 13,842, 14,389, 14,944 |
| The system's allocator | 2,993, 3,276, 3,106 | 10.8 GiB | 6,404, 6,890, 6,178 | 14,389, 15,022, 14,607 |

So the busy host did explain the low rates above, but not the gap, which is 9, 15 and 21%. We had expected the system's allocator to win again. On the main job it was level in two
rounds of three, and this time it took 0.6 GiB more. It was ahead on `solo` in each round, by less than the rounds differ. That is too little for which to give up every memory figure that we have, so mimalloc stays.
