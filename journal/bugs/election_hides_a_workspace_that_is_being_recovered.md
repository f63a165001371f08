# An election hid a workspace that was being recovered

**How it showed.** A leader was elected while a workspace's history was being read. Until it had reached the store, the status did not have that workspace,
`stepwise checkpoints` did not say that its list was incomplete, and a question about the workspace was told that there was none.

**Cause.** A new term forgot which workspaces were being recovered, together with the part of their histories that had been read.

**Fix.** It forgets only the histories. Until it has read their manifests it cannot tell whose they are, so only an operator's status names them, by their stems.
The ledger still forgets them when the leader has its token, so from then until their manifests are read, they are named from the listing of those.

**Test.** `a_workspace_that_is_being_read_stays_in_the_status_of_a_leader_that_has_not_reached_the_store` and the test after it, in the coordinator's `tests/histories.rs`.
