# A copy opens empty beside masters of an earlier release

**Found by** the test pass on the fixes to the store, at `bff728ca`.

**How it showed.** A job connected to `w` on a cluster of `dd8ab6c7`, whose first manifest of it was slow. This release's `store copy` said "Copied", and the job opened `w` empty.

**Cause.** That leader does not look for a copy after its manifest has landed, and the command cannot see a write that is on its way. No serial number helps: a low one is hidden, and a high one fails the job's saves.

**Fix.** The command refuses a store whose last fence is not in format 8. A leader makes a new fence as soon as all masters are upgraded, a lone one too.

At first that also refused a backup from before the upgrade, which left no way to copy in a workspace that it lacked. The test pass on the fixes found that. `put-back` now marks such a fence, which nobody holds in the new life, and the copy takes a low number there.

**Cost.** To copy into a store of an earlier release, this release's masters must have run on it. A lone master hands over to itself once in its upgrade.

**Tests.** `test_nothing_is_copied_to_a_store_until_its_masters_are_upgraded` and `test_a_copy_follows_a_put_back_from_before_the_upgrade_with_no_start`, in `tests/cluster/test_copies_and_leaders.py`.
