# A folder that had been moved aside was still believed

**How it showed.** A scripted store was moved aside during an operation, a copy took its place, and the old folder began to be removed. A read and a listing then said that a file was missing which the copy had.
A write succeeded, though its file was only in the old folder. No run lost a save, but a fence or a manifest that seems to be missing can lead to that.

**Cause.** [Each operation holds its folder open](folder_that_stands_in_for_a_moment_is_believed.md), and asked only whether that showed the identity and whether the path led to some folder. Both hold for a store and its copy.

**Fix.** A write, a listing and a read that finds nothing end by checking that the path still leads to the very folder that they hold. Otherwise the store counts as away.

**Test.** `one_that_has_been_replaced_is_not_believed_to_lack_a_file` and the one after it, in `crates/checkpoint/src/folder.rs`.

**Cost.** Up to three more calls of `stat` for each operation.
