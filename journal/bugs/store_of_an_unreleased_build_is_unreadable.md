# What a build between 0.2 and this release wrote was unreadable

**How it showed.** Commit 3d470bd was never released, but an operator may have run it. A later build called each of its manifests damaged, for the unknown field `standing_drops`, so no workspace could be opened.
None was opened empty, and nothing was deleted. Both builds also spoke protocol 9, with other messages and another log, so the runbook's check would have advised an upgrade while training goes on.

**Cause.** The field was replaced, and messages were changed, within one version of each.

**Fix.** The field is read again, as the drops that directly followed the base checkpoint. The protocol's version is 10, so the two builds refuse each other's connections and logs, and say why.

**Test.** `what_the_first_builds_of_version_4_wrote_is_still_read`, in the ledger's `format/tests.rs`, on that commit's golden file. `scripts/rehearse-upgrade` was run from that commit too.

**Cost.** None.
