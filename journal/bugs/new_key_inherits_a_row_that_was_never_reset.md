# A newly admitted key starts from another id's trained row and optimizer state, and not from `init`

**Found** at `dd8ab6c7`, by the independent test pass on the client.

**How it showed.** A plain table that was declared again as one by key gave its trained rows to new keys.

**Cause.** Free rows were taken to be fresh, and nothing compared a table's kind with the workspace's.

**Fix.** Every row that is taken is reset. `_session/kinds.py` refuses the other kind before any variable is made.

**Test.** `test_a_table_keeps_its_kind_in_its_workspace` in `tests/cluster/test_table_kinds.py`.

**Cost.** A compile that looks rows up first lists the workspace's variables.
