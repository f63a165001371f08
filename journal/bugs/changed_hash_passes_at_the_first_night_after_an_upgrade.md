# A changed count of buckets gives ids other rows with no error, on the first night after an upgrade from 0.2

**Found** at `dd8ab6c7`, by the independent test pass on known bugs and review.

**How it showed.** A changed count was accepted for a table from 0.2, and for a bare `ids % n`.

**Cause.** There was no record in either case.

**Fix.** A bare remainder is now recorded. A table from 0.2 is refused a hash, before any variable is made, until the program sets `graph.hashes_unchanged`. Such a table is known by having no role,
which the leader now also tells of a checkpoint's variables. A first fix only warned. [Tables that `dd8ab6c7` left unrecorded](changed_remainder_passes_at_the_first_night_after_an_upgrade.md) were refused a release later.

**Why the user must say.** We looked for the old count in all that 0.2 stores. Under 0.2 we trained a table of 1,024 rows on 200 ids, once with `hashed(1000)` and once with `hashed(1024)`, choosing ids that both send to the same rows. The table, its Adagrad state and the dataset's two variables were equal in every bit. So a check must treat the two alike, though tonight's `hashed(1024)` is right for one and wrong for the other. Trained rows beyond tonight's count would only hint at a count that fell, and writes, dense updates and other features leave the same trace.

We chose an attribute because older releases ignore it, so it can be set before the upgrade, and because it does no harm if it stays. A `drop` that stayed would switch the check off for good.

**Test.** `tests/golden/test_unrecorded_hashes.py`, on a cluster that 0.2 left, and `test_no_use_of_a_table_hides_a_change_of_hash` in `tests/cluster/test_table_kinds.py`.

**Cost.** One line in a program that comes from 0.2, and one field in protocol 13. A table that is looked up by `ids % rows` can gain rows only as a hashed one can.
