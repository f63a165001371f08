# Two columns of one table can swap their hash counts unseen

**How it showed.** A table was looked up by columns hashed to 20 and 10 rows, and then by the same columns hashed to 10 and 20. The step compiled, and their ids got other rows.

**Cause.** `NAME/hashed` holds the set of a table's hashes, and not which column has which. One column that takes on another's count passes too.

**Fix.** Where a table's record lists several hashes, each feature has a record of the same form, `NAME/hashed/DIGEST`. A feature is a column's name, its source, or the
expression that `sw.hash` is given. One wider record was the other choice. It would have had a limit on columns, could not have learnt a column that is added later, and
needed a migration, where `NAME/hashed` now stays as it is. A step that is refused leaves no new record behind.

`test_any_change_of_hash_that_the_graph_shows_is_refused` had relied on the bug: to leave out the first of two columns, it gave that one the second's count.

Two related cases are limits, since nothing shows the hash: ids that the program hashes itself and feeds, and the first compile over a table from before 0.3, which kept no record.

**Test.** `test_two_columns_of_one_table_may_not_swap_their_counts` in `tests/cluster/test_changed_models.py`, and the three after it.
