# PyTorch's own tests for a length of 1 are not checked

**How it showed.** With a varying batch that has one row, `x.squeeze().softmax(0)` works on another axis than in PyTorch, `x[:2].size(0)` is 2, and a
linear `interpolate` to that length with `align_corners` differs.

**Cause.** The exporter takes a varying length to be at least 2, and records nothing where PyTorch's own code relies on that.

**Still open.** A `squeeze` that names its axis now fails the step. Doing the same for a bare `squeeze()` would fail the last batch of the many
modules that end with one, and that train rightly. A fix must compare the program with one that is traced for a length of 1, by results and not by
form.

**Test.** `test_a_length_of_1_that_pytorch_itself_treats_apart_is_right_or_fails_the_step`, in `tests/with_torch/test_idioms.py`.
