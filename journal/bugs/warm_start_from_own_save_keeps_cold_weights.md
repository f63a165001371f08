# A warm start from the workspace's own last save is ignored in silence, and training goes on from untrained weights

**Found** at `dd8ab6c7`, by the independent test pass on connectors.

**How it showed.** A warm start was ignored after another client had made the dropped table again.

**Cause.** Any variable of the name was taken to have gone on from the last save.

**Fix.** The leader says whether that save has an earlier variable of the name, and the compile is then refused.

**Test.** `test_a_variable_that_was_made_anew_has_not_gone_on_from_its_save` in `tests/cluster/test_table_kinds.py`.

**Cost.** A field in `VariableInfo`, in protocol 13. An older leader does not send it.
