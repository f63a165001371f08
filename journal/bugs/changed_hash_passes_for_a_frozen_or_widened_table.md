# A table is looked up under another hash with no error, if it is frozen, or if a warm start moved its columns

**Found** at `dd8ab6c7`, by the independent test pass on the client.

**How it showed.** Another hash was accepted for a table that was frozen, widened or read early.

**Cause.** The record was compared only for trainable tables and left behind by any move, and only the graph said whether rows might be appended.

**Fix.** All tables are compared, also through `F.normalize(weight)[ids]`. Only a move of rows leaves the record behind. A source that has a record refuses appended rows, and a repeat of reserved ones.

**Test.** `test_no_use_of_a_table_hides_a_change_of_hash`, and the next, in `tests/cluster/test_table_kinds.py`.
