# Waiting beside idle cores

*Waking parameter tasks apart has been [removed](pruning.md), with the rest of the pinning.*

**Problem.** The main job on one box still left a quarter of 32 cores idle, and [earlier attempts](between-two-steps.md) had
guessed at why. So we recorded the kernel's scheduler for 0.4 s. For 20 of the 28 idle points in a hundred, some process was
runnable and waiting (an upper bound: the count kept a few stale entries). The worst of it was on the chain. The 80 parameter
tasks have 45 core-milliseconds of work, and took 5 to 7 ms over it in traced steps, because tasks queued on the same core.
That kernel is set to pack wake-ups onto few virtual cores, so another may gain less from what follows.

**Method.** As before, variants were switched inside one running full-size cluster, in random order, on 32 virtual cores of an
AMD EPYC whose host took 1 to 4% of them. Each had 14 spells of half a second. A figure is the mean rate, as a percentage of
that round's mean over all variants, with its standard error. Tables cannot be compared with each other.

| Variant | Rate | Median and range, steps a minute |
|---|---|---|
| As it was | 95.3 ± 1.0 | 3,443 (2,976 to 3,636) |
| Each parameter task pinned to a core | 100.6 ± 1.5 | 3,620 (3,146 to 4,065) |
| And bursts of eight steps, not four | 103.2 ± 1.5 | 3,716 (3,057 to 3,979) |
| And agents that listen selectively | 102.3 ± 1.1 | 3,680 (3,348 to 4,064) |
| Those two without the pinning | 98.2 ± 0.7 | 3,559 (3,139 to 3,710) |
| Those two, and parameter tasks pinned only while they are woken | 104.5 ± 0.8 | 3,763 (3,371 to 4,076) |
| The same for towers too | 96.1 ± 1.3 | 3,518 (2,887 to 3,723) |

**A second sitting, on a quiet host, showed much less.** With all that was kept in place the rate was 101.2 ± 0.7. Without the waking
apart it was 99.8 ± 0.7, and with bursts of four 100.2 ± 0.7 (13 spells each). So those two are worth 1 to 6% and 1 to 3%.

All five changes together, against `a355989`, in alternating runs with no save:

| Steps a minute | Before | After |
|---|---|---|
| `larkspur`, 8 s | 1,983 (the first, and cold), 3,172, 3,280 | 3,271, 3,566, 3,531 |
| `heavy`, 6 s | 1,112 | 1,250 |
| `gangs`, 4 s | 14,097, 14,578 | 15,059, 14,250 |
| `null`, 2 s | 20,498, 21,200 | 20,911, 20,312 |
| `null`, one step in flight | 10,582 | 10,641 |

Later, in two alternating pairs of 35 s with a checkpoint, `830c8c3` made 3,504 and 3,848, and `e88a3ac` 4,114 and 4,139. With a
hot shard, over 8 s, they were level: 2,667 against 2,662. They were not timed between real machines, nor on `irregular`.

## Kept

- **Parameter tasks are woken apart.** An agent that has been given a core, which only a crowded local cluster does, confines
  each to a core of its own, wakes it, and frees it again. Unlike a lasting pin, that cannot trap a busy task.
- **Bursts of half the window,** where the forecast says that a quarter of it keeps the workers busy. Towers take 2 to 6% less
  processor time, and ids take half as many frames. Steps that need the whole window are refilled by quarters, as before.
- **Staggered regions.** Making and summing the dense gradient ran at a quarter of the processor's peak, whatever the order of
  its loops. Towers run one program in regions that lie 64 GiB apart, so we suspected that their factors competed for the same
  sets of the agent's caches. Starting each region's tensors 9 kB later than the last took it from 33.7 core-milliseconds a
  step to 23.3, in one profile of each.
- **Products on AVX2** had no prefetch, and crossed the weights once for every 16 columns. Read once, in order and ahead, the
  towers' products went from 44.1 to 38.0, and from 41.1 to 36.9.
- **An optimizer's rows are read when their gradient has come.** We had [dropped this](waking-cold.md) because it put the read
  on the chain. But the write was already paying for the same misses there. A parameter task went from 639 to 554 µs a step,
  though that plan was made anew and may have differed in its stripes too.

## What did not help

- **Listening selectively** (`763e5e0`, a rough version). An agent slept on only the links without which its two oldest steps could do nothing.
  That halved a compute agent's wake-ups, from 15 a step to 8, but saved 2% of its time and none of the step's. This was the
  wrong guess: we had put waking at a seventh of all the work.
- **Priorities,** in the second sitting. Short slices for parameter tasks gave 102.0 ± 0.5, and for their agents too 100.3 ± 0.8.
  With the compute machines at `nice` 5 and one sending thread, 97.8 ± 0.7. Two stripes in place of four gave 101.6 ± 0.8.
- **Keeping a machine's towers on their agent's core** saved 7% of a tower and nothing of a step (3,341 against 3,363; five
  spells each, from here on). Virtual cores move about the host, so there is no cache to keep to.
- **A scheduler that never leaves a core idle,** the real-time one, as a probe: 3,483 against 3,855, and 3,003 with agents
  unpinned and 6% idle. Every role then took 20 to 80% more processor time. So the idle quarter is not all there to be had.
- **Agents that spin and yield** for 1 ms before they sleep: 3,430 against 3,855. For 10 ms, 2,884.

## Not built

By the profile, and not measured. Ids are 2% of the bytes and, in bursts of eight, 4% of the writes, so narrower ids or ids that
ride with gradients have little to save. Copying in and out of TLS is 4% of the work. Sending cold rows ahead needs 500 more
frames a step, or else rides on the chain of the step before.
