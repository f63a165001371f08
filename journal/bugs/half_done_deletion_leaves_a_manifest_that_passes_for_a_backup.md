# A deletion that was cut short left a manifest that passed for a backup's

**How it showed.** In a scripted case, a store had leftover manifests, either [of 0.2](leftover_manifest_of_an_earlier_release_passes_for_a_backup.md) or from a time when it
[refused deletions](undeleted_manifest_passes_for_a_backup.md). The leader died while it deleted them, and one part was missing during the next start. The workspace went back to
an older checkpoint, and the acknowledged one was lost.

**Cause.** Only the newest manifest of 0.2, or the newest mark, shows that those before it are leftovers. All were deleted at once and in any order, so it could go first.

**Fix.** The master deletes them in batches, so that such a manifest outlasts the older ones, and looks for the newest manifest again between batches. Names do not say which release
wrote a manifest, so without a mark the last of each earlier leader's begins a batch.

A deletion must also know of the mark. So only the last proven manifest is marked, no inspection begins meanwhile, and the mark counts only if the next fence is still absent after it.
Once a deletion has failed, a save waits only for [its mark](late_manifest_passes_for_a_backup.md), until one succeeds. Making inspections wait for that deletion was tried first, and failed every save behind one that hung.

**Test.** In the coordinator's `tests/repairs`: `nor_after_a_deletion_of_leftovers_that_was_cut_short`, and `a_save_is_acknowledged_by_no_mark_whose_manifest_a_later_deletion_may_take_first`
with the four after it. In `master`: `a_manifest_that_tells_leftovers_from_a_backups_outlasts_them`.

**Cost.** A listing and a round of deletions for each further batch, which a save waits for. There is only one batch unless an earlier deletion has failed or been cut short.
A mark takes one more read.
