# PyTorch's own tests for a length of 1 are not checked

**How it showed.** With a varying batch that has one row, `x.squeeze().softmax(0)` works on another axis than in PyTorch, `x[:2].size(0)` is 2, and a
linear `interpolate` to that length with `align_corners` differs.

**Cause.** The exporter takes a varying length to be at least 2, and records nothing where PyTorch's own code relies on that.

**Fix.** Each call that the module makes of a PyTorch function is repeated on shapes in which one varying length is 0 or 1. If one gives another shape than
the exporter said, or aligns corners, or makes a copy that is then written to and might have been a view, the module is traced again for that length. Both
programs then run on made-up weights and inputs, and unless they are seen to agree, a step of that length fails. So the many modules that end with a
bare `squeeze()` still take a last batch of one row.

**Test.** `test_a_short_length_that_pytorch_itself_treats_apart_fails_the_step_just_if_it_matters`, in `tests/with_torch/test_varying_lengths.py`.

**Cost.** Such a module is traced once or twice more. If the programs cannot be run, because the module refuses every made-up input or uses over 134 million
weights whole, a step of that length fails although it might have been right.
