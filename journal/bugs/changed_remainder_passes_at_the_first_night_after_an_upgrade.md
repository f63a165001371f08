# A changed remainder passes on the first night after an upgrade

**How it showed.** Earlier releases recorded no hash for a table that is frozen or is looked up by a bare `ids % n`, a mask, floats or `one_hot`, and no offsets. So its first compile after the upgrade accepts a change of those, with at most a warning. Keep them as they were for that night.

**Found** at `dd8ab6c7`, by the independent test pass on known bugs and review. It is what remains of [a changed count after an upgrade from 0.2](changed_hash_passes_at_the_first_night_after_an_upgrade.md).

**Why it stayed open for a release.** The old count is in none of the stored variables, as that page shows, so a changed program and an unchanged one must both run or both be refused.
Hashed tables from 0.2 are now both refused. But these programs run under `dd8ab6c7`, and an upgrade from that must need no stop. A leader of that release does not tell a variable's role, so until
the masters are upgraded a table from 0.2 is only warned of too.

**Fix.** Both are now refused, until the program sets `graph.hashes_unchanged`. That became possible once `3369f216` was the release before: it records every such table at its first compile, so a program that has run under it has the records, and needs no word.
The rule covers each kind of record: the table's, the earlier hashes' and the offsets'. A table is older than its record if it was copied from a checkpoint, or if the session found it in a workspace that has steps.

**Cost.** A table that one session filled with `session.write`, and that another first looks up by a hash, needs the word too. The history cannot tell a write from a step of training.

The first form of the rule also refused two clients that began together, one with plain ids and one with `ids % rows`, whenever the first had committed a step. The test of random graphs met that. We then spared a table that had never been saved, which let an unsaved one of `dd8ab6c7` pass and refused a saved one of today.
Each variable now says whether this release made it, and such a remainder needs no word just then.

**Test.** `test_a_table_with_no_record_is_hashed_to_only_on_the_programs_word` in `tests/cluster/test_table_kinds.py`, for eight kinds of lookup, and `tests/golden/test_unrecorded_hashes.py`.
