# A tiny change before a choice is taken for rounding

**How it showed.** A module clamped its input at 1e-6 only when it was not compiled, and then masked by `x > 0`. For an input with zeroes PyTorch kept every element. The step masked the zeroes, and did not fail.

**Cause.** Two paths choose alike where their arguments are within a ten-thousandth of each other, so that [rounding does not stop a model that is right](torch_branch_that_the_example_does_not_take.md).

**What was left open.** No test of the values can tell the two apart. For `x = [1e-7, 1]`, the rounding of `(x + 8) - 8` and the intended `x * (x > 1e-6)` both give `[0, 1]`. Without the allowance this module's
step does fail, but so does that of a correct router or codebook, after some hundreds of steps.

**Test.** `test_a_small_change_that_is_meant_is_no_rounding`, in `tests/with_torch/test_other_paths.py`. A fix must also pass `test_a_choice_that_only_rounding_decides_may_differ`.

**In the end.** It is gone with [the four rules](../tracing-pytorchs-own-path.md). Only PyTorch's path is traced, so no two are compared. See `test_of_two_ways_a_step_takes_pytorchs`.
