# `SparseRows` that were made by hand trained wrongly if an id came twice

**How it showed.** Adagrad's total gained only the last of a row's values, while the row took a step for each. Momentum, Adam, weight decay and `global_norm` were wrong too, and so was `RowAdagrad` for ids with two axes.

**Cause.** Each took the ids to be distinct, as `sw.grad` gives them. Nothing checked that.

**Fix.** Optimizers and `global_norm` first add up each row's values, unless the ids are a tensor that `sw.grad` gave. So the graph of an ordinary step is unchanged, even if it scales or clips the values.
Rows of another width than the variable's are refused. So is a feed that lists a row twice in place of `sw.grad`'s ids.

**Test.** `test_sparse_rows_that_are_made_by_hand_train_as_those_of_grad_do` and the three after it, in `tests/graph/test_optimizer_state.py`.

**Cost.** Other ids are sorted in each step, even if they are distinct. Such a step is other work than release 0.2's.
