# Optimizer state that was warm-started had one copy

**How it showed.** A table had `copies=2`, and its Adagrad totals were declared beforehand for a warm start. Losing one machine
rolled the workspace back.

**Cause.** `Graph.variable` returned a variable that the graph already had without looking at `copies`, so the optimizer's request
for two was dropped.

**Fix.** A second declaration raises the variable's copies to the greater of the two.

**Test.** `test_a_variable_has_the_most_copies_that_its_graph_has_asked_for`, in `tests/cluster/test_copies.py`.
