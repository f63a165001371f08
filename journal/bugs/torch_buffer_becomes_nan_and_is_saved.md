# A module's buffer became NaN, and was saved

**How it showed.** A batch of one row gave a running variance of NaN with a finite loss. The step committed, and every later step
failed.

**Cause.** Only the rule for BatchNorm checked its new statistics.

**Fix.** Every floating buffer that a step assigns is checked for an element that becomes NaN. Infinities are allowed.
`skip_nonfinite` can leave the batch out.

**Test.** `test_a_step_that_would_put_nan_in_a_buffer_fails_and_can_be_skipped`, in `tests/with_torch/test_idioms.py`.

**Cost.** A few operations on each changed buffer, in each step.
