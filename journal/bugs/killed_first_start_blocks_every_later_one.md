# A first start that was killed blocked every later one

**How it showed.** `stepwise up --tls` was killed while it made its credentials, and every later start in that folder failed for a
missing file. The launcher had the same flaw.

**Cause.** Both took the folder's existence to mean that it was complete.

**Fix.** Both make the credentials in a draft folder, and rename it.

**Test.** `test_a_first_start_that_ends_while_it_makes_credentials_blocks_no_later_one` in `tests/cluster/test_credentials.py`,
and its like in `tests/launch/test_later_launches.py`.
