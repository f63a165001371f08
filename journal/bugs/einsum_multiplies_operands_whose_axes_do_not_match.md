# `einsum` multiplied operands whose axes did not match

**How it showed.** `sw.einsum("bij,bij->b", a, b)` gave a result for shapes (2, 2, 3) and (2, 3, 2).

**Cause.** The summed axes were flattened into one, so only the products of their lengths were compared.

**Fix.** The two lengths of each summed letter are compared: when the graph is built if both are fixed, and otherwise in each step.

**Test.** `test_einsum_compares_the_lengths_of_each_summed_axis` in `tests/graph/test_numpy_corners.py`.
