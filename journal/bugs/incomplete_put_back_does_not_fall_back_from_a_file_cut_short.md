# `put-back --incomplete` does not fall back from a file that is cut short

**Found by** the independent test pass on the operator's tools, at `dd8ab6c7`.

**How it showed.** A mirror had the manifests of two saves, and the second's history was empty. Masters with no log refused the workspace. With that file missing instead, it opened at the first save.

**Cause.** The manifests were chosen by the listing, before the copy had found the damage.

**Fix.** A damaged file counts as missing. With `--incomplete` the command chooses again for as long as it finds one that a chosen manifest needs.

**Test.** `test_an_incomplete_backup_falls_back_from_history_that_is_cut_short`, in `tests/cluster/test_backups_beside_drops.py`.
