# A plain table starts from the file of a table by key, or opens it in its workspace, and ids get others' rows

**Found** at `dd8ab6c7`, by the independent test pass on the client.

**How it showed.** A plain table took ids for the rows of one by key, from its file or in its workspace.

**Cause.** Only checkpoints were looked at.

**Fix.** `_session/kinds.py` makes the same check of all three. A file is asked through the shards, since the client need not see it.

**Test.** The first three tests in `tests/cluster/test_table_kinds.py`.

**Cost.** One more request for each table that starts from a file.
