# Warm starts from silent files failed in turn, and blamed the store

**How it showed.** On a task of 256 MiB, four of one user's workspaces started from files that did not answer. They failed after 12, 24, 36 and 48 s. Behind three users with three
such files each, a fourth user's sound warm start took 34 s. A call that its client gave up was told that "the checkpoint store made no headway", though the store was well.

**Cause.** [Warm starts take turns](warm_starts_at_once_escape_task_memory.md), and each opened its file only when it had one. The client has one message for all such waits.

**Fix.** A copy that is large, or must wait, first opens its file and reads the length of its header, which needs no memory. It fails if that does, and until it is answered it takes no turn and shares no other copy's progress. When a copy loses its turn
because its file has failed, those that wait ask again. The client's message names both the store and a warm start's file.

**Test.** `the_silences_of_files_that_wait_for_turns_are_found_together` and `a_copy_whose_file_is_silent_does_not_share_the_progress_of_the_one_that_it_waits_for`,
in `crates/worker/src/task/tests.rs`.

**Cost.** Such a range opens its file once more.
