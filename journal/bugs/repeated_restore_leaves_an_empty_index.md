# A restore that is repeated leaves a plain table an empty index

**Found by** the test pass on tables, by reading, and since reproduced by leaving out the call's second half.

**How it showed.** A restore that brings back a plain table then drops its successor's `NAME/keys`. If the client died in between, the index stayed, even after another restore. The plain table's steps were refused, with advice to drop the index.

**Cause.** A restore looked only at the tables that it had itself brought back.

**Fix.** It looks at those of every rollback. A program that does not repeat the restore still gets that refusal.

**Cost.** A restore asks for the workspace's losses.

**Test.** `test_a_restore_of_a_plain_table_leaves_it_no_index`, in `tests/cluster/test_table_kinds.py`.
