# A workspace without its manifest opened empty

**How it showed.** A saved workspace's one manifest was missing, and the masters had no log. A named run found no variables and no losses, and trained
from its initializers.

**Cause.** Recovery lists only the manifests, and nothing else looked at the store before a name was used again.

**Fix.** If a new name has no manifest and no tombstone, the folders that start with its stem are listed. One with both history and parts makes the
session fail with `CheckpointError`, which says what to put back or delete. A manifest that is put back is taken in when the name is next opened. Such
a workspace [is in the status too](workspace_without_its_manifest_is_not_in_the_status.md).

**Test.** In the coordinator's `tests/repairs/copied_in.rs`: `a_workspace_whose_manifest_is_missing_is_refused_until_that_is_back`.
