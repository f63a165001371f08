# A late deletion removed a folder into which a backup was being copied

**How it showed.** In a scripted case, a store was emptied during a deletion, and a copy of the backup had made a folder but had yet to fill it. The deletion removed that folder, so the copy would have failed.

**Cause.** [A deletion whose bin has gone](deletion_lands_in_a_backup.md) spared the file, and still tidied away the empty folders above it.

**Fix.** It looks for its bin first. A look is not atomic, so a master that stalls just after it can still remove an empty folder. That takes no file, and the copying tool reports it.

**Test.** `nor_does_one_lose_a_folder_that_has_yet_to_be_filled`, in `checkpoint`.
