# A workspace without its manifest is not in the status

**How it showed.** After the masters' log and a workspace's only manifest have both been lost, [opening it is
refused](bug-workspace_without_its_manifest_opens_empty.md). But until someone tries, no status, metric or alert tells of it.

**Cause.** Recovery lists only the manifests.

**Still open.** Nothing has been tried. Recovery could list the folders under `workspaces/`, which needs a listing that stops at folders, since all
their parts would be too many.

**Test.** `test_a_workspace_whose_manifest_is_missing_is_shown`, in `tests/monitoring/test_bad_news.py`, is expected to fail.
