# Two users' silent files held up a third user, or failed her restore

**How it showed.** Two users warm-started from files that did not answer, again and again. A third user's warm start on that task took up to 26 s instead of 0.2, even if their
variables had four bytes. When it was their parts in the store that did not answer, her restore failed after 29 s, with an error that named one of their files.

**Cause.** [Only two users](many_users_warm_starts_escape_task_memory.md) could copy beyond a task's allowance, however small their copies. And a task begins with one read of the store
at a time. A silent one kept that place, and then failed all that were waiting.

**Fix.** Small copies keep nobody out, and a large one [takes no turn until its file has answered](warm_starts_from_silent_files_fail_in_turn.md). Letting a third user have one
instead took a task of 128 MiB to 408 MiB, which is more than SECURITY.md asks room for. One that begins beside another without room writes one part at a time instead of four.
Once all of a task's requests to the store have taken 4 s, a workspace that has none under way may begin one, until three workspaces have any. A silence fails other workspaces'
requests only if they have had no turn for 10 s, and tells them no file's name.

**Test.** `two_workspaces_whose_parts_are_silent_neither_hold_up_nor_fail_a_third` and `those_that_have_long_had_no_turn_at_a_silent_store_fail_with_the_first`, in `crates/node/src/intake.rs`.
`only_two_users_copy_large_first_values_at_once_on_a_small_task` and `a_first_value_that_is_copied_beyond_the_allowance_writes_fewer_parts_at_once`, in `crates/worker/src/task/tests.rs`.

**Cost.** Such a copy is slower on a store whose writes are.
A task may read two parts beyond its allowance. The third user still waits up to 4 s for each of the others' silent parts. If the whole store is silent, a workspace may
hear of that up to 10 s later than it did.

**Later.** [One rule](../workspaces-apart-at-the-store.md) has replaced these for parts, with tests of its own.
