# A folder that stood in for the store for a moment was believed

**How it showed.** A folder store was swapped with an empty one and back, within milliseconds. Leaders resigned for a fence that was not missing, and a recovery raised `CheckpointError` for a part that was there.
With another cluster's folder in its place, a scripted write took that cluster's file for its own, and a deletion left its bin there.

No run lost a save. But one could have: a manifest counts if the next fence is missing, so a deposed leader might have confirmed a save that its successor never listed. A deletion could also have taken the other
cluster's file of the same name.

**Cause.** An operation and the proof of the identity each went by path, at different moments. The store could be away for the first and back for the second.

**Fix.** Each operation opens the store's folder once, and reaches both its files and the identity through that handle, by way of `/proc/self/fd`. A write or a deletion looks before it acts, and a read or a listing after.
So an operation happens wholly in one folder, and counts only if that is the cluster's. The proofs by path remain, and still tell that the store is in its place. A scrub no longer takes two absences of the store for a damaged part.

A process that has no `/proc` goes by path, as before. [A bucket has no such handle](write_lands_in_a_bucket_that_has_just_been_replaced.md).

**Test.** The three tests of folders in `crates/checkpoint/tests/swaps.rs`, which take the store away for chosen operations of each call.

**Cost.** Each operation opens the folder and reads the identity once more, and a write reads it twice where it only looked for it. An operation that is under way when the store is moved aside ends there, [and may then fail](folder_that_was_moved_aside_is_believed.md).
