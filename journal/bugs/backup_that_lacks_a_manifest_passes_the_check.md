# A backup that lacks a manifest passes the check

**Found by** the independent test pass on the store, at `dd8ab6c7`.

**How it showed.** A backup had two workspaces' files and not their manifests. `check` called it whole, and both opened empty.

**Cause.** A folder counted only if it had both history and parts.

**Fix.** Any file is [evidence](../evidence-in-the-store.md) of a workspace, unless a later drop explains it. The command and the leader share that rule.

**Test.** `test_any_file_shows_that_a_manifest_is_missing`, in `tests/cluster/test_store_evidence.py`.

**Cost.** A file that lands after a drop which nothing remembers has its name refused, until the folder is deleted.
