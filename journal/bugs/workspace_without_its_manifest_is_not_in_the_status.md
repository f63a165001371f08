# A workspace without its manifest is not in the status

**How it showed.** After the masters' log and a workspace's only manifest have both been lost, [opening it is
refused](workspace_without_its_manifest_opens_empty.md). But until someone tries, no status, metric or alert tells of it.

**Cause.** Recovery lists only the manifests.

**Fix.** Once it has its token, each leader lists the folders directly under `workspaces/`, and looks up every stem that neither the log nor a manifest
accounts for, as it would a new name (`durability/new_names`). One that holds a save is recorded in the ledger, and counts as unrecoverable in the status,
the metrics and the alerts. It is looked up again every 30 s, so a manifest that is put back is taken in unasked. A range tombstone now spares such a folder.
Before, it dropped the workspace, which then opened empty once its manifest was back.

**Test.** `test_a_workspace_whose_manifest_is_missing_is_shown`, in `tests/monitoring/test_bad_news.py`, and
`a_workspace_without_its_manifest_is_shown_until_that_is_back_or_its_files_are_gone`, in the coordinator's `tests/histories.rs`.

**Cost.** One more listing in each term, and a new kind of record in the log.
