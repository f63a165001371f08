# A pause at step 46, and work that can wait for a lull

*The hold that kept a standby's task off the cores [was removed](fewer-frames.md#pruning).*

All figures are from 32 virtual cores of an AMD EPYC, at full size. *Busy* marks runs in which three to six cores were waiting
for the host. Variants were chosen by throwaway switches, which are not in the history.

## The pause

**Problem.** Every run of the main job stopped once for 100 to 180 ms. It was always before step 46, on 32 cores or 6, and so
had to be a count and not a timer. A region earns [huge pages](waking-cold.md#pages) by handing out 8 MB, and 400 equal towers
get there in the same step. Each then made its pages on the thread that runs steps.

Now a short-lived thread does, after a random wait of up to half a second (`fabric/src/local/huge_pages.rs`).

| | Before | After | With no huge pages |
|---|---|---|---|
| Longest pause in 3 s of `larkspur`, ms | 313, 151, 129 | 43, 43, 35 | |
| p99 of `gangs`, ms, in one run | 112 | 90 | 90 |

The rate is the same: the work is only spread out.

## The first steps

A profile of a run of 16 steps had 8 core-seconds of P-384 in it, for the handshakes of the plan's links, and about 4 for making
the shards. With keys on P-256 the first step came after 0.55 (busy), 0.49 and 0.46 s, against 0.68, 0.72 and 0.70 in an earlier sitting. A
parameter machine shakes hands with 50 others on one thread, so we expect this to be part of the slow start on real machines
too. That has not been measured. The first 16 steps wait for the shards to be made, so in a run of 8 s they are still its p99.

## One committed step

`null` had seemed a quarter slower than at `2de58dd`. In one sitting its median is not, though at 400 towers its p99 is, which we have not
explained. These are p50 (p99) in ms, over 1.3 s:

| | 10 towers | 400 towers |
|---|---|---|
| `2de58dd` | 3.47 (4.5), 2.83 (3.7), 3.22 (4.8) | 5.74 (9.8), 4.89 (7.6), 4.87 (7.6) |
| `7e2235d` | 3.38 (4.9), 3.08 (4.7), 3.28 (4.1) | 5.22 (18.0), 5.00 (11.1), 4.41 (9.3) |
| Without waiting for witnesses | 3.40, 2.92, 2.82 | |
| With agents not kept to a core | | 5.75, 5.36, 4.81 |
| With agents that spin for 400 µs while they have just one step | 3.27, 2.55, 2.86 | 4.83 (16.6), 4.69 (15.5), 4.37 (10.3) |

With one tower and one shard, on another box, a step of about 1.7 ms was 0.7 for the log, 0.5 for the step itself, 0.25 for the
witness and 0.3 for the client's threads. Nothing was changed:

- **Telling witnesses while the log is written** would hide their round trip. But a witness could then know of a record that no
  quorum had, and masters that restarted under load with good disks would roll back (reasoned).
- **Spinning** gains up to a sixth, but only where cores are idle, and burns them on every machine of a real cluster.
- **Direct, synchronous writes of the log** took 244 and 272 µs against 304 and 291.

## Lulls

A quarter of the cores' time [is idle](between-two-steps.md), much of it while parameter machines gather and sum the gradients.
Their tasks have nothing to do then either. So work that no step waits for now goes there.

**A standby's update.** A second copy adds 62 ms of processor time to a step's 370, half of it in parameter tasks, and that half
fell just when the towers were starting. The standby's agent now holds it until the next step's gradients are coming in
(`worker/src/agent/layby.rs`). The price is that a commit comes most of a step later, by 30 ms at most, so it holds nothing unless
three more steps are in flight. Steps a minute with two copies, as medians of spells of 0.6 s in one cluster:

| | Not held | Held |
|---|---|---|
| Until 3/8, 6/8 or 9/8 as many bytes have come | 3,122; 3,031 | 3,252, 3,221, 3,254; 3,120, 3,135, 3,130 |
| Until half as many, as built (busy) | 2,602; 2,211; 2,159 | 2,710; 2,245; 2,171 |

A third cluster of the first kind ran at under a third of the usual rate, on a very busy host, and showed no order. Not holding the frame at its
sender made no difference on one box, and that hold is for real links.

**A save.** Its 14 core-seconds are about 7 in parameter tasks (keeping old rows, and copying), 4 in the store's threads, and 3 by which
everything else runs slower. A task now follows the rhythm of its steps, and copies when 70% of the usual time to the next has
gone. It keeps old rows then too, where it used to on hearing of a commit, which may be just before a gradient. The cost of a full
save, as a percentage of 30 s of steps, with variants taking turns in one cluster:

| Trial, in three clusters: busy, very busy, quiet | | | |
|---|---|---|---|
| By a timer, as before | 2.1 | 7.8 | 3.1 |
| Just after a step | 2.7 | 6.3 | 3.6 |
| 10 ms after it | 2.9 | 2.6 | 2.4 |
| Spread over 4 s, not 8: longer pauses, and twice the load on a link | 1.9 | -2.9 | 2.4 |
| Each part in one write | 3.8 | 2.9 | 3.1 |
| For comparison, writing nothing | 1.8 | 1.3 | 1.6 |
| For comparison, keeping no old rows | 1.6 | -3.2 | 2.3 |

| As built (all busy) | Six saves | Median |
|---|---|---|
| By a timer | 3.8, 4.7, 6.2, 2.5, 6.2, 4.7 | 4.7 |
| Copying in lulls | 3.8, 3.9, 3.6, 3.8, 6.7, 4.3 | 3.9 |
| Keeping old rows there too | 2.9, 4.6, 2.6, 2.7, 1.6, 4.2 | 2.8 |

On that host, `scripts/measure_checkpoints.py` still gave 6.0, 4.8 and 5.0 for a cluster's first save, and 1.3, 1.1 and 1.8 for the
increment after it.

**A wrong guess.** Keeping old rows with a flat bitmap and prefetching was to take a third of the time. It took 1.7 core-seconds
against 2.15, in one profile of each.
