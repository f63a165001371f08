# After a night with a table by key has been undone, every later export is served with an empty table

**Found** at `dd8ab6c7`, by the independent test pass on the client.

**How it showed.** Every item was served as zeroes.

**Cause.** A restore left an empty index beside the plain table.

**Fix.** `session.restore` drops it. If one is left all the same, as by a crash just then, a compile of the plain table is refused and says what to drop.

**Test.** `test_a_restore_of_a_plain_table_leaves_it_no_index` in `tests/cluster/test_table_kinds.py`.
