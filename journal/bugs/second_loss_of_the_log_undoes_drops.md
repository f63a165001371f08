# A second loss of the log undoes drops

**Found by** the test pass on the core and the operator's tools, at `4fbad071`.

**How it showed.** A backup from an earlier leader's time was put back, and the log was lost twice in a row. Workspaces that had been dropped since the backup came back, though every agent had run throughout.

**Cause.** The first masters with no log wrote their fences, and died before they had sent the agents a new memo. Those fences part the store from the lineage in the old memos, so the next masters believed none of their drops.

**Fix.** A drop of another lineage holds if all that the store has under its name is from the past that the two share. Nobody can have opened that workspace since, as that takes a manifest.
To send the memo before the fence would only narrow the gap. To build the new lineage on the memo's would make a later backup pass for the new masters' own past. Neither was built.

**Test.** `agents_remember_a_drop_though_masters_with_no_log_have_left_their_fences_and_died`, in the coordinator's `tests/backups.rs`.
