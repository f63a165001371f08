# `sw.fit` saves without its last gradients, and `apply_pending` says none wait, if the update comes by `g.after`

**Found** at `dd8ab6c7`, by the independent test pass on arithmetic.

**How it showed.** `fit` saved without its last two gradients.

**Cause.** Optimizers were looked for only behind `updates=`.

**Fix.** The built step lists them, from all that it runs.

**Test.** `test_fit_applies_gradients_that_are_pending_behind_a_control_edge` in `tests/cluster/test_table_upkeep.py`.
