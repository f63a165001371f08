# `grow` repeats a weight that is named after the table

**Found by** the second test pass on the clients, at `18a7ecbb`.

**How it showed.** Growing `items` also grew `items/fallback/weight`, which had as many rows, and both the old graph and the new were then refused.

**Cause.** `followers` goes by names and lengths.

**Fix.** The table's graph says which of those are weights of their own. One that the table's ids or its hash look up, such as a bias, still grows: our first fix left it out, and the workspace then suited neither size. The workspace does not tell a weight from state that a program keeps by hand. It does know the package's own state, and now tells clients each variable's role. So `grow` refuses if any other variable would grow that the table's graph lacks, as it does when it is given only a name. A serial session's growth at first lost the roles, so a second one was refused. The judge of nights found that.

**Cost.** `VariableInfo` has one more field. Under a leader of `dd8ab6c7`, which sends none, a table with a custom optimizer cannot be grown by name.

**Test.** `test_a_weight_that_is_named_after_a_table_does_not_grow_with_it`, in `tests/cluster/test_table_kinds.py`.
