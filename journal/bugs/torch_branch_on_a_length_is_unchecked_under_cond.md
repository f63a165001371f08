# A module's checks were dropped under a condition

**How it showed.** Under `sw.when` or in `sw.cond`, a module that branched on a length took the wrong branch, and its assertions
were not made.

**Cause.** A call with a condition had its checks left out, and a call in a branch or a loop has no span to bring them in.

**Fix.** Each check now holds if the condition is false, so it is always made. In a branch or a loop, the outputs pass through the
checks.

**Test.** `test_a_branch_on_a_length_is_checked_under_a_condition`, in `tests/with_torch/test_varying_lengths.py`.
