# A warm start with "append" gives zeroes to an array that is not trainable

**Found by** the last test pass on clients, at `f19ea620`.

**How it showed.** A scale of ones grew from 3 to 5, and its new elements were 0.

**Cause.** Such a variable's warm start is planned late, and only numbers and random initializers were kept until then.

**Fix.** If its array is one number throughout, that gives the new elements. Otherwise a change of shape is refused. The same holds for state with an array of its own, such as `w/ema`.

**Test.** `tests/cluster/test_appended_arrays.py`.
