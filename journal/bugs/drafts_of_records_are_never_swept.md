# The drafts of records were never swept

**How it showed.** A folder store was swapped away and back 159 times under saves, and was left with 14 files that ended in `.unpublished`. A master that dies in mid-write leaves one too, and it outlasted even its workspace.

**Cause.** Listings hid such drafts, so no sweep saw them.

**Fix.** Listings show them, as they do those of parts. The drafts of manifests, marks and history then go by their serial numbers, like the files themselves. Whatever reads a listing already passed over names that it could not parse,
except the order of deletions, which now does. A swap no longer leaves any, since [a write ends in the folder in which it began](folder_that_stands_in_for_a_moment_is_believed.md).
The draft of the identity, a fence or a tombstone may still stay if its writer dies. Nothing reads it, and it is small.

**Test.** `listing_and_deleting_go_by_prefix`, in `checkpoint`, which used to expect the draft to be hidden. In the coordinator's `tests/repairs/leftovers.rs`, `the_drafts_of_records_are_swept` and the one after it.

**Cost.** None.
