# A weight that is named like optimizer state is left out of an export of weights

**How it showed.** `stepwise export --weights-only` of a model with weights `w` and `w/momentum`, of the same rows, wrote only `w`.

**Cause.** A checkpoint did not say what a variable is for, so `selection.rs` went by names and shapes.

**A first fix** had optimizers refuse to train a weight with the name and rows of state. It needed a second list of the names, in Python, and missed variables that were frozen, updated by hand or declared in another graph.

**Fix.** Each declaration has a role, which the manifest keeps (store format 6). The package marks what it makes as state, and all else is a weight. The graph that creates a variable decides. If that one
only reads an optimizer's state, the state is exported too, which does no harm. Forks and growth declare no role, and the leader gives each copy its source's. Names decide only for variables from older stores.
The refusal by name is gone. What is still refused is a real clash: one variable that a graph both trains and uses as state.

**Test.** `test_weights_only_goes_by_roles_through_a_fork_a_growth_and_a_resharding` in `tests/cluster/test_serving.py`.
