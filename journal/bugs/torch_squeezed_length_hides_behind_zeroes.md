# A length that a bare `squeeze()` changes hides behind zeroes

**How it showed.** A module was traced on eight rows of four numbers, and returned `(x - 5).relu().sum() / x.squeeze().size(0)`. For the one row `[6, 7, 8, 9]` it gave 10, where PyTorch gives 2.5, and nothing was raised.
A mask `ids > 100` does the same. Without the `relu` or the mask the step fails, as it should.

**Cause, from reading.** With one row, `squeeze()` drops the batch's axis, so PyTorch divides by 4 and the general trace by 1. `agree`, in `_verify/short_lengths.py`, compares the two traces' axes and their operations' tensor operands, on made-up inputs.
A length is neither, and those inputs make the sum zero, so both quotients are zero.

**Still open.** One fix would be to compare the numbers that each operation takes, as well as its tensors.

**Test.** `test_zeroes_do_not_hide_a_length_that_one_row_changes` in `tests/with_torch/test_idioms.py`, which is expected to fail.
