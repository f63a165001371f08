# A `max` of a length failed a correct step, and `squeeze(0)` failed none

**How it showed.** `x.sum() / max(len(x) - 1, 1)` failed for a batch of one, which 0.2 had computed rightly. And `x.squeeze(0)` kept a varying axis
whose length was 1, so a later `sum(0)` summed another axis than in PyTorch.

**Cause.** Every `max` and `min` was taken for a branch, even one that each step computes. `squeeze` tests a length inside PyTorch, where nothing
noted it.

**Fix.** A `max` or `min` is noted only if the exporter has settled on one operand. A `squeeze` that names a varying axis is noted as a test for a
length of 1.

**Test.** Four new cases of `test_a_length_of_0_or_1_fails_the_step_just_if_it_takes_another_branch`, in `tests/with_torch/test_varying_lengths.py`.

**Cost.** A step fails if an axis that the module squeezes by number varies, and is 1. Declare it as 1.
