# A draft of history passed for a saved workspace

**How it showed.** A scripted store had a folder with parts, a draft of history, and no manifest. The status named it as a workspace that cannot be recovered, and its name could not be opened.

**Cause.** Such a folder counts as saved if it has both history and parts, and [listings now show drafts](drafts_of_records_are_never_swept.md). One that 0.2 left can have outlasted its workspace, and a part can land after a drop.

**Fix.** Only a whole file of history counts, as before.

**Test.** `parts_beside_a_mere_draft_of_history_do_not_pass_for_such_a_workspace`, in the coordinator's `tests/histories.rs`.

**Cost.** None.
