# Where the main job's time goes on one box

**Problem.** The baseline made about 2,500 steps a minute on 32 cores, and the prize is 9,000.

**What we saw.** A profile of all 543 processes gave about 450 core-milliseconds a step, against the 213 that the prize
allows, and no peak. Agents took 58%: the kernel 18, copies in and out of TLS 7, the cipher 4, the exchange's kernels
and sums 13. Tasks took 41%, a quarter of it in matrix products. Kernels ran three to five times slower than they do
alone, since each process finds its caches cold. Traces showed a third of the cores idle as well, at the two ends of
each step.

All figures below are steps a minute at full size, over runs of 3 or 4 s, in the order run. Each group was timed
alternately on an otherwise idle machine of 32 virtual cores. Groups cannot be compared: the host was far busier for
some than for others.

## Less work

| Variant | Runs | |
|---|---|---|
| Baseline code | 1,145, 2,538, 2,495 | the first was cold |
| Vectorized row kernels, mimalloc, shipped activations, bursts | 2,695, 2,812, 2,719 | |
| The same, with one stripe for the dense weights (**A**) | 2,793, 2,772, 2,823 | kept, where cores are shared |
| A without shipped activations | 2,661, 2,568, 2,644 | so they give 6% |
| A without bursts | 2,542, 2,731, 2,719 | so they give 5% |
| A with tasks under `SCHED_BATCH` (**B**) | 2,939, 2,786, 2,850 | kept, though within the noise |
| B with agents under it too | 2,789, 2,791, 2,843 | dropped |
| B with tasks at `nice` 10 | 2,708, 2,826, 2,912 | dropped |
| B with each compute machine pinned to one core | 2,950, 2,926, 2,688 | dropped |
| B pinned to two cores | 2,746, 2,802, 2,590 | dropped |

Commit `3655956` has all of these behind switches.

- **Shipped activations.** A tower's largest gradient is 216 KB, made from 58 KB of factors. The towers now send the
  factors, and the agent makes each product a few rows at a time and adds it at once. The bits are the same, since each
  replica's product is still formed alone and summed along the same tree. The planner does this for any product whose
  only use is a sum over replicas, when the cost model says that making it is cheaper than moving it.
- **Bursts.** The leader refills a full window a quarter at a time, so the work that runs ahead (drawing data, routing
  ids) shares its frames and wake-ups among four steps. It is [now often half](waiting-beside-idle-cores.md).
- **A wrong guess: pinning.** Keeping a machine's nine processes on one core should have kept the weights in its cache
  and spared the wake-ups across cores. Whatever it gained, it lost to dividing 50 machines among 32 cores.

**Huge pages for shared memory** (commit `d21143d`, since removed). With and without, in pairs: 1,776 and 1,567; 1,946 and
2,165; 2,130 and 2,369; 2,622 and 2,209; 2,621 and 2,703; 2,514 and 2,698. No gain that those runs could show, for up to a gigabyte. A finer
instrument [later found one](waking-cold.md), and they are back.

## Less waiting

A trace showed that no tower started until 6 ms into a step. Each needs rows from all ten parameter machines, and each
of those seals and writes its 50 frames one after another, waking a process with every write. So an agent with much to
send to many peers now shares the sending among up to four threads.

| Variant | Runs, on a busy host |
|---|---|
| One thread | 804, 1,470, 1,432 |
| Shared | 1,804, 1,810, 1,818 |

## The pause at a checkpoint

Commits stopped for a third of a second at each save. We guessed that 80 tasks copying at once were taking the cores, and
made a save begin with 4% of its task's time. The longest pause in runs of 13 s with one save, `2de58dd` against `13e70ab`:

| Store | At full speed | Held back |
|---|---|---|
| In memory | 174, 103, 83 ms | 60, 57, 57 ms |
| On the box's one disk | 186, 366, 345 ms | 330, 332, 307 ms |

So the guess explained only the smaller part. The rest goes with the disk. Probably the masters' log waits behind 8 GB of
parts, since on one box they share it, but we have not shown that. Holding back costs memory, because the pinned version
is kept for longer: 11.2 to 11.3 GiB against 10.6 to 11.1. It was [shown and cured later](saving-under-training.md).

## The hot shard

With 90% of ids on one *key*, duplicates vanish on each machine and the job is quicker than usual. With 90% in one
*shard*, one task gathers and updates tens of thousands of distinct rows a step, and one agent stitches, sends,
receives and sums them, each on one core. Vectorized row kernels and shared sending (961 without, 857 with, one run
each) did not bring it near the target. What would is to divide the shard, which the leader
[now does by itself](a-hot-shard.md).

## Not tried

- **Sending cold rows ahead.** About half the rows that a machine asks for are not written by the step before, and
  could leave the chain. That adds 500 frames a step, which on one box is a loss. By our estimate it would gain about
  15% where the parameter machines' links are the limit, and we had no such cluster to measure it on.
- **Our own TLS records.** rustls copies each byte four times between two tensors, and two would do. We put that at 3%
  of the work, and [did it later](own-tls-records.md).
