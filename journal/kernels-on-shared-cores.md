# Kernels with AVX2, on shared cores

**Problem.** On a Zen 3, products took 63 core-ms of a step of `larkspur`, where the roofline allowed 17, and shards took 36 to 53. Every kernel had been tuned with AVX-512.

**Method.** A busy Zen 4, held to AVX2 by `STEPWISE_ISA`. A kernel's speed there changes twofold from one second to the next, so no two separate runs can be compared.
Figures *alone* are medians of 21 turns of two programs on one core. Figures *in the job* are samples of one profile of several small clusters at once on the same cores, relative to the rest of each one's work.

## What the hardware allows

| Measured by small programs | |
|---|---|
| Bare multiply-adds | 60 to 107 GFLOP/s. A virtual core is evidently one thread of a real one, whose other thread comes and goes |
| A bare tile of 6 × 2 AVX2 vectors | 47 to 105 |
| A chain through 8,192 pages of 4 KiB within huge pages | 31 ns a load, against 7 on adjacent lines. So the host's pages are probably small, whatever ours are |
| Copying rows that a far core has written, into lines that it has read | 20 ns a line, whatever is prefetched |
| A load of a line that a far core has written | 135 ns after `prefetcht1` or after nothing, and 8 ns after `prefetcht0` |

So **the roofline was wrong for these machines.** With every thread busy, the step's 2.16 GFLOP need about 46 core-ms, and the products were already within a third of that.

## What stayed

| Change | Time after, over time before |
|---|---|
| A shard prefetches rows in batches of 32, in a loop that does nothing else | In the job: gathers 0.52, scatters 0.55, and whole parameter tasks 0.75 |
| A tile prefetches the next rows of a tall left factor, as in `dy·Wᵀ` | Alone: 0.44 to 0.66 cold, and 0.9 to 1.0 hot |
| Tiles prefetch into the first level | In the job, with few processes to a core: products 0.92, and sums of products 0.87 |
| A sum of products goes a patch at a time, term by term | Alone: 0.85 to 1.0. In the job: 0.90 and 1.08 |
| The last three together, with one test for NaNs in each tile | In the job: products 0.90, and sums 0.86 |
| A transpose prefetches the square below | Alone, cold 64×224×448 `a·bᵀ`: 0.73 |
| Loads place a transpose's halves, for a third of the shuffles | Alone, the whole of 16×64×832 `a·bᵀ`: 0.97 |
| Packed tiles prefetch the next strip of a transposed left factor | Alone, cold: 0.83 for 845×200×64, and 0.95 to 1.0 for others |
| GELU runs in three stages over 256 elements | Alone: 0.69 to 0.77, and its gradient 0.77 to 0.81. With AVX-512, 0.83 and 0.94 |
| `solo` has a shard for each core, and not for every other | 400 steps in 5 s against 345, on 8 cores (one run each) |

The shards' gain is two changes that were not timed apart. Their loops were meant to be compiled for each usual width, but the width escaped by reference into a closure that was not inlined, so a row took
about a hundred instructions. And a prefetch that misses the TLB stays in the core's window until its walk ends, so those instructions decide how many walks overlap. In a small program, 30 more a row took a gather from 31 ns to 45.

On the quiet Zen 3, one profile before and one after `ad9d5d2d` gave 36.0 and 30.7 core-ms for the towers' products, 24.5 and 22.8 for the sums, and 35 and 32 for shards of only 5 MB.

## The other jobs

The PyTorch twin of the sequence jobs now has a process for each replica, and keeps its freed memory. That took our lead on `sequence` from 3 times to 1.1. On 4 cores it made 3,079 examples a second, 2,459 with MKL, and 2,936 compiled.

The first pairs gave 1.8 for `solo`, 1.1 for both sequence jobs, 1.5 for `gangs`, 1.3 for `heavy` and 0.9 for `irregular`. [A quiet box later gave other ratios](../docs/performance.md#the-other-jobs). Those pairs had `sequence` before these changes, `solo` with some of them, and the rest at `ad9d5d2d`. We meant to time three more.
But the host then took 26 to 57% of the cores' time wherever we measured that, and nearly all rates fell by half or more:

| Ours over theirs, on the overloaded host | |
|---|---|
| `solo` | 0.8 |
| `sequence` | 1.8, 1.1, 1.6, 2.0, 1.4 |
| `long_sequence` | 0.9, 1.0, 0.5, 0.7 |
| `heavy` | 0.7, 0.8 |
| `irregular` | 1.0, 1.1, 0.9 |

Earlier, `irregular` made 1.08 times the old release's rate while both ran at once. Its products take about as long in both: with 64 rows, packing costs what it gains. Its plan uses 10 tasks, and a chain of 18 ms bounds it.

## What failed

- **`prefetcht0` everywhere,** with batches of 8. It won in a small program. In the job, gathers took 1.18 times as long as with `prefetcht1`, and marking rows 2.3 times. Bursts of it seem to be dropped. It pays only when spread through arithmetic.
- **Skipping the zeroes that ReLU leaves,** which are half of `dy`. A prototype in C took 0.76 to 1.0 of the time, before the checks for infinities and negative zeroes that would keep the bits. Each multiply-add then needs its own load.
- **Sums in bands of rows, with all terms inside each tile.** Alone it took 0.9 to 1.0 of the old time, and in the job 1.11 to 1.24. Making the sum's transpose took 1.2 to 1.4.
- **Unrolling a tile four times.** It gained 2 to 4%, but with AVX-512 the compiler spilled, and a sum took 1.4 times as long.
- Depth blocks of 32, 48 or 192, prefetching the right factor from the second level, claiming a sum's output, and not packing products of under 200 rows: no gain, or a loss on some shapes.

## Not done

- A restore point's old rows cost about 13 core-ms a step for some 250 steps after each save. That is under 1% of a run on 32 cores.
- Stitching rows straight into their concatenation could save the 7 µs of that copy in each tower, or 1% of a step.
- A tower's 55 small operations take about 0.7 µs each, and none stands out.
