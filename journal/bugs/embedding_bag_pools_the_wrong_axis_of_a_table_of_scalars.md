# `embedding_bag` pooled the wrong axis of a table of scalars

**How it showed.** With a table of shape (rows,), it summed over the examples and not within each bag.

**Cause.** It took every row to have exactly one axis.

**Fix.** It sums over the last axis of the ids, and gives weights and lengths as many new axes as a row has. With lengths, ids that are not a vector
are refused.

**Test.** `test_bags_are_pooled_whatever_the_shape_of_a_row` in `tests/graph/test_numpy_corners.py`.
