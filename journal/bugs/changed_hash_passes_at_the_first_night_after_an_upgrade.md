# A changed count of buckets gives ids other rows with no error, on the first night after an upgrade from 0.2

**Still open.** (wrong answer) If a table has no record of its hash, as none from release 0.2 does, its first compile accepts any count of buckets, with only a warning. Keep the hash as it was for the first night after the upgrade.

**Found** at `dd8ab6c7`, by the independent test pass on known bugs and review.

**How it showed.** A changed count was accepted for a table from 0.2, and for a bare `ids % n`.

**Cause.** There was no record in either case.

**Fix.** A bare remainder is now recorded. For a table with no record we found no fix: the old count is in none of the table's variables, so a right program and a wrong one look alike. Refusing both would stop every upgraded job until someone vouched for it, which proves no more. It now warns, which satisfies the program but is no fix.

**A second attempt, and why none can succeed.** We looked for the old count in all that 0.2 stores. Under 0.2 we trained a table of 1,024 rows on 200 ids, once with `hashed(1000)` and once with `hashed(1024)`, choosing ids that both send to the same rows. The table, its Adagrad state and the dataset's two variables were equal in every bit. So a check must treat the two alike, though tonight's `hashed(1024)` is right for one and wrong for the other. Trained rows beyond tonight's count would only hint at a count that fell, and writes, dense updates and other features leave the same trace. The one sound rule is to refuse every table without a record. That includes each table of `dd8ab6c7` that is looked up by `ids % n`, whose upgrade must need no stop.

**Test.** `test_no_use_of_a_table_hides_a_change_of_hash` and `test_a_table_with_no_record_keeps_its_hash` in `tests/cluster/test_table_kinds.py`.

**Cost.** A table that is looked up by `ids % rows` can gain rows only as a hashed one can.
