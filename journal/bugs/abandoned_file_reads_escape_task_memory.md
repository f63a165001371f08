# The reads of abandoned warm starts piled up on a task

**How it showed.** From a bucket that gave 10 MB a second, a user began a warm start and dropped its workspace a quarter of a second later, eighty times. A task of 128 MiB
grew steadily, to 316 MiB, and the next warm start from that file failed because it "does not answer". Now the task stays at 75 MiB.

**Cause.** As with [their writes](abandoned_writes_escape_task_memory.md), a copy that was given up freed its turn at once. Its read of 16 MiB cannot be stopped, and went on beside the next one's.

**Fix.** Such a copy keeps its turn until its read has ended. If that fails, those that wait check their files again, all at once.

**Test.** `only_two_users_copy_large_first_values_at_once_on_a_small_task` and
`the_silence_that_a_cancelled_copy_meets_has_those_behind_it_check_their_files_together`, in `crates/worker/src/task/tests.rs`.

**Cost.** If that file is silent, the turn is free only once the read is given up, after 12 to 20 s.
