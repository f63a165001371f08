# `torch.distributions` is refused

**How it showed.** A loss with `LogNormal(mean, scale).log_prob(y)` was refused for `aten._is_all_true`, as was every distribution unless it had `validate_args=False`.

**Cause.** A distribution's check of its arguments became a check of the step's, as it should, but used an operation that had no rule.

**Fix.** It has one.

**Test.** `test_a_distribution_that_checks_its_arguments_trains`, and the next, in `tests/with_torch/test_idioms.py`.

**Cost.** None.
