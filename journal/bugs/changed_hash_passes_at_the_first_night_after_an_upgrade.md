# A changed count of buckets gives ids other rows with no error, on the first night after an upgrade from 0.2

**Still open.** (wrong answer) If a table has no record of its hash, as none from release 0.2 does, its first compile accepts any count of buckets, with only a warning. Keep the hash as it was for the first night after the upgrade.

**Found** at `dd8ab6c7`, by the independent test pass on known bugs and review.

**How it showed.** A changed count was accepted for a table from 0.2, and for a bare `ids % n`.

**Cause.** There was no record in either case.

**Fix.** A bare remainder is now recorded. For a table with no record we found no fix: the old count is in none of the table's variables, so a right program and a wrong one look alike. Refusing both would stop every upgraded job until someone vouched for it, which proves no more. It now warns, which satisfies the program but is no fix.

**Test.** `test_no_use_of_a_table_hides_a_change_of_hash` and `test_a_table_with_no_record_keeps_its_hash` in `tests/cluster/test_table_kinds.py`.

**Cost.** A table that is looked up by `ids % rows` can gain rows only as a hashed one can.
