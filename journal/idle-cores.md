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
That is the commit "Let a large kernel borrow the cores that other tasks leave idle", which the next one removes. The other build here is older in other ways too.

| | With it | Without |
|---|---|---|
| `dlrm` | 3,719, 3,574, 4,187 | 3,789, 3,149, 3,580 |
| `sequence` | 5,008, 5,296, 5,658 | 4,792, 5,011, 4,782 |
| `long_sequence`, on 4 cores of which the host took up to 28% | 26, 29, 33 | 29, 28, 28 |

It won seven pairs of nine, by about 9% on average for the first two models. But that is less than their runs differ, and it has not been timed on a quiet box or beside other users, so it was not kept. It is the best lever that we know of.
A task whose long instruction is on another thread counts as asleep, which would need mending first.
