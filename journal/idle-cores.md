# The cores that wait for the slowest replica

**Problem.** On one box, a sixth to over a third of the cores' time is idle in `dlrm`, `tables` and `sequence`. In a trace of four equal towers, the slowest took 1.5 to 1.6 times as long as the quickest, and was not always the same one.
It stayed slow after the others had finished, so we infer that its virtual core shared a real one with other work. Products are 82% of `dlrm`'s processor time, 75% of `long_sequence`'s, 53% of `sequence`'s and 40% of `tables`'.

**Method.** Examples a second, in turns, on 8 virtual cores of a Zen 4 that was held to AVX2 and whose other cores were busy. Runs took 3 to 10 s, and the new design always ran first.

## Weights' gradients on the parameter tasks

Nothing in a tower waits for these products, so as another process's work they could go to an idle core (`d91da950`, since removed).

| | With it | Without |
|---|---|---|
| `dlrm` | 3,123, 3,442 | 3,284, 3,511 |
| `sequence` | 4,437, 4,610, 4,273 | 5,193, 4,927, 4,750 |
| `tables` | 21,329, 20,615, 24,872 | 19,793, 22,575, 22,461 |

In a trace, each parameter task began only as its tower ended, probably because the factors shared one message. The step then waited for the slowest of those tasks too. Sending each layer's factors alone was not tried.

## Kernels that borrow idle cores

A task counts its machine's tasks that are awake. If cores are left, up to three more threads take pieces of its packed products, its heads of attention and its GELU. No bit changes.
That is `cb81e66b`, which the next commit removes. The other build here is older in other ways too.

| | With it | Without |
|---|---|---|
| `dlrm` | 3,719, 3,574, 4,187 | 3,789, 3,149, 3,580 |
| `sequence` | 5,008, 5,296, 5,658 | 4,792, 5,011, 4,782 |
| `long_sequence`, on 4 cores of which the host took up to 28% | 26, 29, 33 | 29, 28, 28 |

It won seven pairs of nine, by about 9% on average for the first two models. But that is less than their runs differ, and it has not been timed on a quiet box or beside other users, so it was not kept. It is the best lever that we know of.
A task whose long instruction is on another thread counts as asleep, which would need mending first.

## Borrowing again, and keeping it

The first design counted tasks and left the rest to a thread pool. This one (`d6dab1e1`) differs in four ways, which were not timed apart:

- Each thread at work says which core it is on. That mends the count, and lets a long instruction's thread borrow too.
- A helper is sent to an idle core by its affinity, since Linux often queues a thread behind the one that woke it.
- A kernel waits only for helpers that have begun. In a pool's scope, one that was still queued would hold it up.
- A helper leaves between two pieces when a task needs a core. It never preempts another program, and rests if it had to wait for one.

A busy table's task then still pooled its bags and summed their gradients alone, while every tower waited. So those borrow too (`21d93f51`).

**Method.** Examples a second, in turns, on 12 virtual cores of a Zen 5 that was held to AVX2. Nothing else ran on them, but the other 20 were busy, and one build's runs differed by up to a half. So this is still no quiet timing.
Runs took 5 to 15 s, and `dlrm` had `--most-rows 200000` and 3 or 4 steps in flight. Each row is a sitting of its own.

| Change | Model | Without | With it |
|---|---|---|---|
| Kernels borrow | `dlrm` | 5,178, 5,180 | 6,290, 6,740 |
| | `sequence` | 8,662, 8,973, 9,381 | 9,078, 9,790, 9,637 |
| | `sequence`, by a switch in one build | 9,223, 8,987 | 9,835, 9,449 |
| Tables' sums borrow | `tables --tables 30 --examples 1024` | 184,283, 187,099 | 195,584, 213,994 |
| | `dlrm` | 5,971, 6,132 | 6,048, 5,937 |
| Both, and [denser tiles](#denser-tiles) | `dlrm` | 5,945, 4,871, 5,471 | 6,405, 5,643, 5,214 |
| | `tables` | 41,280, 29,416, 33,242 | 46,068, 35,713, 32,042 |
| | `tables --tables 30 --examples 1024` | 211,426, 249,309, 160,944 | 295,251, 184,869, 240,635 |

It won 16 pairs of 20, by 7% at the median. Beside the last rows' `dlrm`, PyTorch with AVX2 made 5,141, 3,874 and 4,669, so our ratio was 1.25, 1.46 and 1.12. **Twice PyTorch is still missed.**
In one profile of `dlrm` the cores were idle for 7% of the time, and in products for 79%. Of that, 93% was the tiles' inner loop.

| What it costs others | Without | With kernels that borrow, and denser tiles |
|---|---|---|
| `larkspur` on 192 tasks, steps a minute | 6,725, 6,436, 6,983 | 7,014, 6,952, 6,883 |
| Cores that six busy loops got beside `sequence` | 4.57, 4.60, 4.62 | 4.46, 4.46, 4.46 |
| `irregular` on 48 tasks, steps a minute | 2,065, 1,974, 2,178 | 1,966, 2,177, 2,094 |
| Its core-ms a step | 148, 153, 142 | 182, 174, 175 |

So another program loses 3%. `irregular` gains nothing for a fifth more processor time, probably because a core wakes no sooner than one of its products ends. Dividing those by columns, so that no block is packed twice, left 169 and 160 core-ms against 146 and 164.
Helpers that spin for 300 µs after a job gained nothing that we could tell, and took `irregular` to 211 and 227. A least share of 8 million multiply-adds, and not 2, lost most of `sequence`'s gain.

**`solo` is in doubt.** With a switch in one build, borrowing won three pairs of eight. It made 4,278 to 5,588 steps a minute, with a median of 4,796, against 4,037 to 7,246 and 5,313.
With AVX-512, `dlrm` made 7,450 and 9,873 examples a second with all these changes, and 9,159 and 8,339 without. Both need a quiet box.

### On a quiet box

That was a Zen 3 of 32 cores, with `5c797e16` and `24026d52` in turns of 6 to 11 s and no saves. The later one has other changes too.

| Steps a minute | Without borrowing | For 2 million multiply-adds a core |
|---|---|---|
| `dlrm` | 86.5, 89.1, 86.6 | 100.0, 96.9, 96.6 |
| `sequence` | 529, 551, 513 | 549, 566, 539 |
| `tables` | 480, 474, 463 | 492, 465, 468 |
| `heavy` | 1,631, 1,643, 1,579 | 1,654, 1,606, 1,645 |
| `solo` | 3,931 after a slow start, 7,639, 7,539 | 7,249, 7,030, 6,808 |
| `irregular` | 3,265, 3,389, 3,406 | 3,291, 3,199, 2,903 |

So `dlrm` gained 12% and `sequence` 4%, but `solo` lost 9% and `irregular` 6%. A core is now borrowed only for 32 million, which `dlrm`'s large products have and the others' do not. GELU is never given that much at a time, so its code for borrowing went, with its test.
In a later sitting, `a054268b` made 14,048, 15,785 and 14,930 examples a second of `dlrm`, and 7,593, 8,447 and 8,262 steps a minute of `solo`. `irregular` made 3,721, 3,635 and 3,404.
On another such box the same code made [only 11,539 to 13,342](../docs/performance.md#ranking-models), so boxes differ by more than this change gains.

## Denser tiles

These are speed-ups of the kernel alone (`2d1b0697`), as medians of turns of 2 ms between the old code and the new, on all 12 cores at once.

| Change | With AVX2 | With AVX-512 |
|---|---|---|
| Four steps at once in a tile's loop, with AVX2 only | 1.00 to 1.03 | |
| And a transposed left factor packed a tile at a time | 0.95 to 1.12, with a median of 1.04 | 0.90 to 1.04, among page faults |
| And a sum of thin products tested for NaNs only at its last term | 1.01, 1.02 | |
| And its waiting sums dense, with code of its own for the usual strides | 1.12, 1.17, 1.18 | 1.15, 1.19 |
| A join of many narrow parts prefetches | 1.15, 1.26 | |
| Attention claims the next head's place | 1.01, so dropped | |

`heavy` on 192 tasks then made 2,962, 2,795 and 2,979 steps a minute against 2,663, 2,903 and 2,792. Its compute agents took 69, 72 and 69 core-ms against 81, 73 and 74.

**Page faults were a wrong guess** for the price of `--copies 2`. In a profile of 10 s with a save, they were 0.5% of the cores' time, and all of `Snapshot::keep` was 1.3%. The parameter machines' 38 core-ms, against 29 with one copy, seem to be the standbys' own work.
Moving regions to huge pages took a quarter of the cores for 2 s early in `tables`, so short runs understate that job. We changed neither.
