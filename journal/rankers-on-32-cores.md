# Where a ranker's step goes on 32 cores

**Problem.** `dlrm` ran at half of the cores' peak, and the ranking and sequence models at 1.1 to 1.8 times PyTorch. We suspected the products, and packing above all.

**That guess was wrong.** On five busy cores of a Zen 5 that was held to AVX2, we timed each of `dlrm`'s products on cold data, in turns with a bare loop of multiply-adds. They reach 85 to 91% of that loop with 256 rows, and 77 to 89% with 64.
So packing weights once for a machine could gain a few percent at most, and we did not build it. The loss is in waiting: on 32 cores, equal towers of `sequence` ended after 52 to 86 ms, and those of `tables` after 23 to 48.

**Method.** One sitting on a quiet Zen 3 of 32 cores, with no saves and a fixed number of steps: 26 of `dlrm`, 36 with 64 examples, 64 of each `tables`, 48 of `sequence` and 4 of `long_sequence`. The changes had switches in one build.
The old build ran first and last. **Each figure is one run,** since the sitting was short. The last loss was the same in all runs of a model.

| Examples a second | `dlrm` | 64 examples | `tables` | 30 tables, 1,024 examples | `sequence` | `long_sequence` |
|---|---|---|---|---|---|---|
| PyTorch, for 4 s after its warm-up | 9,242 | 6,311 | 40,580 | 286,688 | 15,959 | |
| Before | 13,575, 13,991 | 9,420, 9,762 | 72,736, 74,001 | 376,441, 374,389 | 19,393 | 238 |
| All that was kept but gradients on holders, while traced | 15,283 | 10,383 | 81,272 | 488,249 | 21,813 | 240 |
| Less huge pages at once | | 9,699 | 74,320 | | | |
| Less busy ids apart | | | | 457,520 | | |
| Less any borrowing | | | | | 20,008 | |
| With gradients on holders, for 4 replicas each | 14,743 | 11,515 | | | | |
| For 8 each | | 12,298 | | | | |
| With rows' gradients first | 14,965 | 10,166 | 84,176 | 478,990 | | |
| And no product on a thread of its own | 15,083 | | | | | |
| With a least share of 4 million multiply-adds, not 1 | | | | | 20,331 | |
| With a stay of 2 ms, not 0.5 | | | | | 21,997 | |

`solo` made 6,830 steps a minute before and 6,781 after. On the five busy cores, `tables` gained nothing: in eight pairs it made 19,061 to 23,344 examples a second before, and 17,748 to 24,727 after.

## What was kept

- **A borrowed core stays.** [Borrowing](idle-cores.md) woke a core for each kernel, so only the largest could pay, and none of `sequence`'s did. A helper now waits on its core for the task's next kernel, and one is woken once a task has done enough since it slept.
  So elementwise kernels, layer norms, joins and sums over replicas borrow too. A long kernel asks again as it goes, and each thread starts from the same part of each kernel's rows.
- **Large blocks start on huge pages.** They were faulted in small, and copied to huge ones after eight steps. That mostly shortens a run's start, so long runs gain less than the table shows. Crowded hosts keep the old way.
- **Busy ids are summed a few towers at a time.** With 32 towers a table's gradients are 8 MB, and each mention read a random row of them: 24 ns, against 11 with five towers. In a profile those sums went from 14% of the job to under 9%.
- **Wide layers' gradients are made on the holders,** for eight towers at once, if a gradient is four times its factors. With 64 examples, summing 32 copies of 64 MB was an eighth of the cores' time and most of the step's tail. With 256 it lost 3%, so that stays as it was.
  It also replaces the agent's one thread for still smaller batches. On the five busy cores, `dlrm` made these rates without and with it:

  | Examples and towers | Without | With |
  |---|---|---|
  | 16 and 5 | 1,064, 1,119 | 1,357, 999 |
  | 16 and 16 | 833 | 1,342 |
  | 32 and 5 | 1,416, 1,383 | 2,056, 1,833 |
  | 64 and 5 | 2,342, 2,681 | 2,765, 2,072 |
- **GELU's `exp` skips its guards** where its argument is known to be moderate. Alone, GELU became 1.2 times as fast and its gradient 1.1 to 1.2.
- **A batch's cells are prefetched.** Copying them out of the shuffled window was most of the copying in `tables`. In two profiles of each, that and all other copies fell from 8.2 and 8.7% of the cores' time to 4.5 and 5.1%.

## What failed

- **Rows' gradients first,** for the third time. It is in "Try borrowed cores that stay, grouped gradients and early huge pages, behind switches".
- **Prefetching the next block of a packed product** between a tile's steps changed nothing with 64 rows, and lost up to 7% with 256. It is in the commit of that name.
- **Routing small tables without a hash** took 7 ns an id against 6. The counting sort's misses are the cost. It is in "Try summing busy ids a few sources at a time".
- Prefetching between GELU's stages gained nothing.

## What is left

| Share of 32 cores, with these changes | Packed products | Idle |
|---|---|---|
| `dlrm` | 77% | 6% |
| `tables` | 25% | 17% |
| `sequence` | 41% | 10% |

- `dlrm` would reach 70% of peak only if nearly everything but its products were free.
- A tower of `tables` takes 6.6 ms to join 7.7 MB. For 32 towers that is about 110 GB/s, so we infer that memory bounds it. Pooling straight into the joined rows, and summing straight from their gradient, would save about half of those passes.
- With 30 tables, the task of the busiest one worked for 25 ms of a step of 60, after the towers had ended. Its sums were priced as a long instruction, and so probably shared a core with that task's routing. We halved that price, but have not timed it.
- Attention over 50 positions runs at a third of peak, and a sum over such a stack at two thirds. Masked keys are still multiplied.
- `irregular` poses as many machines, whose tasks borrow nothing since they cannot see each other's cores. We did not work on it.
