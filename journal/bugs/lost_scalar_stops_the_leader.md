# Compiling a scalar whose first value was lost stopped the leader

**How it showed.** A scalar was warm-started, and the store and its machine lost it. A step that declared it with a number made the leader panic.

**Cause.** [A compile offers its arrays](compile_does_not_bring_back_a_lost_first_value.md) in place of lost parts, a range of rows for each. A scalar has no rows.

**Fix.** Scalars are not offered. Only a warm start puts one in the store, so it must be dropped and made again like any other.

**Test.** `test_a_scalar_whose_first_value_is_lost_can_be_compiled`, in `tests/cluster/test_lost_first_values.py`.
