# `grow` repeats a weight that is named after the table

**Found by** the second test pass on the clients, at `18a7ecbb`.

**How it showed.** Growing `items` also grew `items/fallback/weight`, which had as many rows, and both the old graph and the new were then refused.

**Cause.** `followers` goes by names and lengths.

**Fix.** The table's graph says which of those are weights of their own. One that the table's ids or its hash look up, such as a bias, still grows: our first fix left it out, and the workspace then suited neither size. Given only a name, `grow` has no graph and still takes them all, as its docstring now says: the workspace does not tell a weight from state that a program keeps by hand.

**Test.** `test_a_weight_that_is_named_after_a_table_does_not_grow_with_it`, in `tests/cluster/test_table_kinds.py`.
