# A fork forgets a raise of copies

**How it showed.** Found by the independent test pass on leads. Losing one machine rolled back the fork of a model with two copies.

**Cause.** Only the catalog records a raise, and a fork read the declaration.

**Fix.** It takes the larger of the two. For a variable that the source has dropped since, [checkpoints now record the raise](checkpoint_forgets_a_raise_of_copies.md).

**Test.** `test_a_fork_has_the_copies_that_a_later_graph_asked_for` in `tests/cluster/test_operating.py`.
