# A fair PyTorch to compare with

**Problem.** On 32 cores our PyTorch peer kept about 6 busy, and made 3,700 examples a second of `dlrm` against our 12,200. That ratio flattered us.

| PyTorch on 32 virtual cores of a Zen 3, examples a second | `dlrm` | `tables` |
|---|---|---|
| A thread for each core, with a busy table's update divided by rows | 3,926 | 14,398 |
| A process for each core, over shared memory | 9,160 | 29,883 |
| And huge pages, one sum for each piece, and a warm-up of 16 steps, in another sitting | 8,070, 8,781, 9,323 | 33,162, 32,709, 41,718 |

We had guessed that the busiest table held up one thread. But dividing it gained little, and it was threads themselves that were slow. They lost on all six shapes, and were removed after `c1a54ed0`.
On 8 cores, huge pages by themselves gave 6% and 11%, in one pair each. [The ratios](../docs/performance.md#ranking-models) are now 1.2 to 2.0.

## Our own bottleneck

Products are 81% of `dlrm`'s processor time on 8 cores, and PyTorch has the same products to make. On 32 cores about a quarter of the time is idle in both models.
In a trace on 8 cores, equal towers took from half of the step to nine tenths, and the tables were updated only after the slowest.

**Rows' gradients first** was tried again, by giving their sums the greatest urgency, much as in `0c886356`. It always ran first in its pair.

| | With it | Without |
|---|---|---|
| `dlrm` | 9,443, 11,985, 11,547 | 11,511, 12,460, 11,494 |
| `tables` | 71,397, 72,822, 76,673 | 65,312, 58,846, 72,346 |

It won every pair of `tables`, but by less than the runs differ, so it was not kept. It deserves longer runs. In `tables` one parameter task also had 37 ms of work queued, about twice the mean, perhaps because all ragged bags are guessed to be of one length.

Page faults grow rarer as a run goes on: on 8 cores there were 1.1 an example in 14 s, and 0.5 in 40.

## Loading

We timed TorchRec's `DLRM_DCN` from `sw.torch.load` to the first result, on 4 cores of a busy box: 6.2 s for 8 tables, 11.1 for 26 and 29.8 for 100.
The check of short lengths made a fake tensor for every pair of features. Sharing those left 25.5 s. About two thirds of that is inside `torch.export` and its decompositions, which trace the module twice.

The exporter's time goes by the results whose lengths vary, and a feature had six: offsets, their cast, and the four of `_embedding_bag`. Two operations of our own leave two. The join of all features' ids is also no longer tried at short lengths.
These are seconds to the first result with ragged bags, on a core each of a busy Zen 4, with `OMP_NUM_THREADS=1`:

| Tables | Before | After |
|---|---|---|
| 8 | | 4.8, 5.0, 6.7 |
| 26 | | 7.0, 7.6, 9.1 |
| 100 | 27.9, 28.5 | 14.4, 19.2, 21.4 |

The join was about 2 s of that gain. Switching off the tracer's `tensor_meta` gained 8% in one run, which is not worth a patch of a private function. Switching off the cache of fake tensors gained nothing.

A later profile of 100 tables had no peak: half is the exporter's first trace, a third its decompositions, and much of both is SymPy's reasoning about 200 lengths. On a busy Zen 5, loading took 16 to 18 s of processor time.
A larger cache for SymPy (16.6 s), leaving out its test of monotonic signs (16.2) and declaring at the start that all features have one batch size (20) gained nothing. Compiling and running the step take 0.4 s.

`scripts/check-torch load TABLES` now times it, to the first committed training step. With Python's compiled files cached, single runs took 5.6 s for 8 tables, and 12.6 and 13.9 s for 100.
Without that cache, on an overloaded box, 100 tables took 18 s of processor and 400 took 70. The shares of a profile of those 100 were:

| First trace | Decompositions | Imports that the exporter makes | The untraced run | Garbage collection | Graph and first step |
|---|---|---|---|---|---|
| 36% | 27% | 11% | 10% | About 9% | 3% |

With no garbage collection at all, processor time fell from 11.6 s to 10.0, in one run each. Leaving out `tensor_meta` as well gave 10.7. A load can only put collection off, so we kept neither.

Those single runs had misled us: a host's speed drifts by a third within minutes. So three builds ran *at once*, on three cores that they took in rotation. These are seconds to the first step with 100 tables, with compiled files cached.

| | Six rounds | Three later ones |
|---|---|---|
| `20dac9c3` | 8.9, 13.2, 11.4, 11.6, 13.3, 13.6 | 11.3, 12.3, 11.0 |
| No memory format in `tensor_meta`, and no cache of fake tensors | 7.3, 9.3, 11.0, 9.2, 11.3, 12.2 | |
| **And no collection until the untraced run has ended** | 8.0, 8.6, 10.4, 8.7, 10.4, 10.4 | 8.7, 8.7, 7.9 |
| The same with the cache | | 10.2, 8.7, 12.7 |

Without the cache a transformer of 12 layers took 8.8, 11.2 and 10.6 s, against 8.4, 8.9 and 7.8. So it is off only beyond 16 inputs whose lengths vary, a number that was not tuned.
The target of 10 s is met at the median, and was missed in three runs of nine. The profile is now flat: half is the first trace, a quarter the second and an eighth collection.
What might gain more is to keep each feature's operations, which have rules already, out of the second trace.
