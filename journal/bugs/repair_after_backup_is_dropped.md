# One more fault made the leader give up a repair

**How it showed.** After the store was put back, a paused task or a change of leader left the acknowledged checkpoint without its parts for a minute
or more.

**Cause.** The log said that no repair was owed as soon as one was queued. A sweep kept its finding in the leader's memory, and deleted the evidence.

**Fix.** Only an inspection that finds a manifest whole ends a repair. Until then the save is tried again, after pauses that grow from 1 s to 32 s.
Each new leader inspects the whole folder, and no evidence is deleted before that.

**Test.** In the coordinator's `tests/repairs/rewrites.rs`: `a_repair_that_fails_is_tried_again` and
`a_repair_outlasts_a_leader_that_wrote_a_manifest_before_any_audit`.
