# A length that a bare `squeeze()` changes hides behind zeroes

**How it showed.** A module was traced on eight rows of four numbers, and returned `(x - 5).relu().sum() / x.squeeze().size(0)`. For the one row `[6, 7, 8, 9]` it gave 10, where PyTorch gives 2.5, and nothing was raised.
A mask `ids > 100` does the same. Without the `relu` or the mask the step fails, as it should.

**Cause, from reading.** With one row, `squeeze()` drops the batch's axis, so PyTorch divides by 4 and the general trace by 1. `agree`, in `_verify/short_lengths.py`, compares the two traces' axes and their operations' tensor operands, on made-up inputs.
A length is neither, and those inputs make the sum zero, so both quotients are zero.

**The class is wider.** Zeroes hide any later difference, and not only a length: `(x - 5).relu().squeeze()[0].sum()`, a `flip(0)`, and a broadcast after `unsqueeze(1)` were wrong too.

| Option | Verdict |
|---|---|
| Compare the numbers that each operation takes | Needed, but it mends only four of the eleven programs in the test, by our reading |
| Prove the traces equal, node by node | PyTorch decomposes a call differently for each rank, so right programs would be refused |
| Add noise to each gate's result | Ids and offsets then go out of range |
| Compute a second time beside the first, from noise in the place of each gate's result | **Chosen,** with the numbers. Indices keep their real values, so lookups do not fail |

**Fix.** That is `_verify/gates.py`. The axes of `flip` are now compared too, and a buffer of zeroes gets made-up values. A step on one row now fails, and says to name the axis.
This is still evidence and not proof.

**Test.** `test_zeroes_do_not_hide_what_one_row_changes` in `tests/with_torch/test_varying_lengths.py`. All eleven cases fail without the fix.

## A second reader's attempt to break it

About 200 written programs and 290 random ones were compared with PyTorch on 0 to 3 rows. Half of the written ones were meant to go wrong. The rest were ordinary: rankers, bags, attention, recurrent layers, norms, dropout and losses.

| What was found, with `n = x.squeeze().size(0)` | Fix |
|---|---|
| Wrong: an index, as in `w[(ids // 100).squeeze()[0].sum()]`, since indices kept their real values | They take the noise, wrapped into range |
| Wrong: `masked.sum().item() / n`, and `len(x[mask]) * n` | Python's numbers are computed again too, and shifted where they may round to 0 |
| Wrong: `x[mask][:n]` and `x[mask] + n`, since the made-up selection is empty | A sum or a slice of such a value is a gate, and shows its numbers |
| Wrong: `maximum(x.squeeze().unsqueeze(1), m)` for a large `m`, and `>` in one trace for `==` in the other | A gate shows its name and how it broadcasts |
| Wrong: `(ids + 100000).sum() + n`, which was within the tolerance | Integers must be equal |
| Wrong: `(w - 5).relu()[:n]`, on a weight | Gates on weights get noise too, up to 65,536 elements |
| Wrong: `x.squeeze().size(1)` with a second varying axis, whose length in the example equals the third's | That length is moved off the others |
| Wrong: a test of `x.squeeze().ndim` that only two lengths of 1 together change | Such sets are tried, where one call sees them |
| Newly refused on one row: an `EmbeddingBag` with computed offsets, which got noise | Bags keep real integers, as other lookups do |
| Newly refused: `tile`, whose list of repeats changes with the rank | Left out, unless the operand may be empty |
| Refused before too: an `EmbeddingBag` on a matrix, whose `arange` is a constant in only one trace | What depends on lengths and constants alone is no gate |
| Not loaded at all: a module with parameters that returns only integers, such as an `argmax` | The comparison at `load` expected gradients of it |

Noise is now fed and not a constant, so each of the six runs has its own.

**What lost.** Running both programs once more with every mask made true mended `x[mask][:n]`, but not `unique`, `repeat_interleave` or a slice by `item()`. Making the slice a gate mends all four, with no further run.

**Cost.** Loading and calling an encoder of four layers on 64 by 200 ids, with both axes varying, took 16.1 s of CPU and 2,148 MB before the first fix, 17.1 s and 2,171 MB with it, and 17.4 s and 2,220 MB now. A ranker with 26 tables took 2.1 to 2.4 s and 777 MB in all three. These are single runs on a busy machine.

**Left.** A gate on more than 65,536 elements of weights alone shows its operands but has no noise, and floats are compared to one part in 10,000 of the largest. One right program of those tried is newly refused on one row: it adds a squeezed column to `cat([x[mask], x[~mask]]).view(-1, 4).sum(1)`. Half precision is refused at `load`, so it was not compared.
