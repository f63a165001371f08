# Any call whose result was dropped was taken for logging

**How it showed.** After a warm-up or in a `try`, a module passed `float(h.mean())` to a helper that negated `h` if the number was negative. It was accepted,
without the negation. So was one with two `if`s whose calls cancel out only when both are made. And `if h.isnan().any(): sys.exit(1)` ended the program that loaded it.

**Cause.** Only two numbers are made up, and the `if`s that only make calls share one answer. That covers every case only if the calls do nothing but log.

**Fix.** Such traces vouch for a module only if the calls have names such as `print`, `log` or `info`. A trace that exits vouches for nothing.

**Test.** `test_values_that_may_change_a_result_are_refused`, in `tests/with_torch/test_questions.py`, with `branch_in_a_helper`, `vote` and `exit_on_nan`.

**Cost.** A module whose logging has another name is refused. A function that has such a name is trusted, as is a call that is only made now and then.
