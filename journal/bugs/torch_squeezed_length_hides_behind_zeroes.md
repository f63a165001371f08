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
This is still evidence and not proof: a result whose length depends on the data has no noise.

**Test.** `test_zeroes_do_not_hide_what_one_row_changes` in `tests/with_torch/test_idioms.py`. All eleven cases fail without the fix.
