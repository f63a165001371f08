# `put-back --incomplete` does not fall back from a file that is cut short

**Still open.** (other) If a backup's newest file of history is damaged, `put-back --incomplete` leaves its workspace unrecoverable, even if the backup has an older manifest that is whole. Move the file that the command names out of the backup first.

**Found by** the independent test pass on the operator's tools, at `dd8ab6c7`.

**How it showed.** A mirror had the manifests of two saves, and the second's history was empty. Masters with no log refused the workspace. With that file missing instead, it opened at the first save.

**Likely cause.** `Backup::choose_for_workspace` chooses by the listing, before `copy_files` has found the damage. No fix has been tried.

**Test.** `test_an_incomplete_backup_falls_back_from_history_that_is_cut_short` in `tests/open_bugs/test_operators_tools.py`.
