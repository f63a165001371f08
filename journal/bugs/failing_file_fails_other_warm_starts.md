# A file that failed took its user's other warm starts with it

**How it showed.** On a task with room for one copy, a copy from a sound file got the error of another file, and never began. This came with
[warm starts taking turns](warm_starts_at_once_escape_task_memory.md), and was in no release.

**Cause.** A file's failure was taken for the checkpoint store's. The failed copy kept its turn, and all that waited shared its error. So did every user's saves
that had not begun.

**Fix.** A copy gives up its turn when its file fails, and only the copies of the same file share that failure.

**Test.** `a_file_that_fails_neither_fails_nor_holds_up_the_copies_of_other_files`, in `crates/worker/src/task/tests.rs`.

**Cost.** A copy that has given up its turn keeps a draft of up to 16 MiB. One that waits behind a silent file still waits for the 20 s that a read may take.
