# A sum of rows took rows of the wrong shape

**How it showed.** A low-level `SumRows` whose values had another shape of row than the variable's committed on a cluster, though the interpreter
refused it.

**Cause.** `Action::Combine` took the shape of a row from its first source.

**Fix.** The planner puts the variable's shape of row in the instruction, and every source must have it.

**Test.** `test_a_sum_of_rows_refuses_rows_of_another_shape` in `tests/client/test_odd_values.py`.

**Cost.** Programs carry that shape, which is a change of protocol.
