# Many users' warm starts took three times a task's memory

**How it showed.** Twelve users started from one checkpoint of 150 MiB, and took a task of 256 MiB to 763 MiB. SECURITY.md had come to ask for room for each user, which 0.2's did not.

**Cause.** [Warm starts take turns](warm_starts_at_once_escape_task_memory.md), but each user could always have one, so that nobody waited for another's slow file.

**Fix.** Only two users may have one beyond the allowance, which is enough to pass one slow file. A higher priority than theirs never waits, and nor does a small copy.
Those who wait share the progress and the store's failures of those who do not.

**Test.** `only_two_users_copy_large_first_values_at_once_on_a_small_task` in `crates/worker/src/task/tests.rs`.

**Cost.** On a task with little memory a third user's warm start waits for a range of another's to end, or for their reads to be given up if two users' files fall silent in mid-copy.
