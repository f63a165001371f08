# Two optimizers overwrote each other's state

**How it showed.** With `updates=[optimizer.minimize(a), optimizer.minimize(b)]` over shared weights, only the second gradient reached Adagrad's total
or the moments.

**Cause.** State is named after its variable and the kind of optimizer. Each update read it from before the step and assigned it, so the last one won.

**Fix.** The graph records what each `apply_gradients` assigns, and `compile` refuses a step in which two assign the same variable. If they are under
conditions, the step gets a check instead, and fails only when both hold. Names of their own were rejected, since stored state must keep its names.

**Test.** `tests/graph/test_optimizer_state.py` covers four optimizers, dense and sparse, an update that `g.after` brings in, and conditions.

**Cost.** Two updates of one table's state are refused even if their rows would never have met.
