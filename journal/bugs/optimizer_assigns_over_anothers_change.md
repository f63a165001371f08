# A custom optimizer's assignment undid another optimizer's change

**How it showed.** With `SGD` and then a custom optimizer that assigns the variable in one step, only the second gradient was applied.

**Cause.** Only two assignments were taken for a clash. An assignment also undoes an addition that comes before it.

**Fix.** All that optimizers change is recorded. A step is refused, or fails if conditions decide it, when one's assignment follows any change by
another.

**Test.** `test_an_optimizer_may_not_assign_what_another_has_added_to_in_the_step`, in `tests/graph/test_optimizer_state.py`.
