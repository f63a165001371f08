# Two columns of one table can swap their hash counts unseen

**How it showed.** A table was looked up by columns hashed to 20 and 10 rows, and then by the same columns hashed to 10 and 20. The step compiled, and their ids got other rows.

**Cause.** `NAME/hashed` holds the set of a table's hashes, and not which column has which. One column that takes on another's count passes too.

**Still open.** Each row of the record could hold a hash of the column's source name, and a known name with another count could be refused, while a renamed column passes as now.
That needs a row for each column where the record has 16, one for each count, and a rule for a source that is hashed in two ways.

Two related cases are limits, since nothing shows the hash: ids that the program hashes itself and feeds, and the first compile over a table from before 0.3, which kept no record.

**Test.** `test_two_columns_of_one_table_may_not_swap_their_counts` in `tests/cluster/test_changed_models.py`, which is expected to fail.
