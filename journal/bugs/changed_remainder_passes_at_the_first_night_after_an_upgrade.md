# A changed remainder passes on the first night after an upgrade

**Still open.** (wrong answer) Earlier releases recorded no hash for a table that is frozen or is looked up by a bare `ids % n`, a mask, floats or `one_hot`, and no offsets. So its first compile after the upgrade accepts a change of those, with at most a warning. Keep them as they were for that night.

**Found** at `dd8ab6c7`, by the independent test pass on known bugs and review. It is what remains of [a changed count after an upgrade from 0.2](changed_hash_passes_at_the_first_night_after_an_upgrade.md).

**Why no fix is left.** The old count is in none of the stored variables, as that page shows, so a changed program and an unchanged one must both run or both be refused.
Hashed tables from 0.2 are now both refused. But these programs run under `dd8ab6c7`, and an upgrade from that must need no stop. A leader of that release does not tell a variable's role, so until
the masters are upgraded a table from 0.2 is only warned of too.

**Test.** `test_a_table_with_no_record_keeps_its_remainder` in `tests/cluster/test_table_kinds.py`.
