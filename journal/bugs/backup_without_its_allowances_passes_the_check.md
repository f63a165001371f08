# A backup without its allowances passes the check

**Still open.** (other) `stepwise store check` passes a backup that lacks its file under `manifests/allowances/`. If the masters' log and every agent are gone too, putting it back loses the quotas and lets revoked users in. See that each backup has that file, if you have set any.

**Found by** the test pass on the operator's tools, at `f19ea620`.

**Cause.** No other file says that there ever was one. A workspace that lacks its manifest still has a folder, but the allowances are only that file.

**Fix.** None has been built. A field in the manifests would shut earlier masters out, and would say nothing until a workspace's next manifest. A mark of its own would have to be written by the leader, carried by `put-back`, and
cleared when an operator deletes a damaged file, as the runbook says to.

**Test.** `test_a_backup_that_lacks_its_allowances_is_not_whole`, in `tests/open_bugs/test_open_backups_and_copies.py`.
