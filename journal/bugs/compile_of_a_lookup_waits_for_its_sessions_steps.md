# A compile of a lookup waits for its session's steps

**Found by** the test pass on the fixes of stores and calls, at `bf8fd6ce`. `dd8ab6c7` does not have it.

**How it showed.** Beside a long step of the same session, `compile` did not return, and neither did a `submit` that needed a new plan.

**Cause.** The check of a table's kind listed the variables, and that request follows the session's earlier steps.

**Fix.** It asks by a new request, `Catalog`, which does not. Steps make and remove no variables.

**Cost.** One more request in protocol 13. Against an older leader the check still waits. So do those of hashed tables and warm starts, as in `dd8ab6c7`.

**Test.** `tests/cluster/test_compiles_beside_steps.py`.
