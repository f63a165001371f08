# The silent writes of one workspace fail its user's other save

**Still open.** (other) If the store leaves one workspace's large writes unanswered, a large save of the same user's other workspace on that task raises `SaveUnfinished` too. Save it while the first is not saving.

**Found by** the independent test pass on known bugs and review, at `dd8ab6c7`.

**How it showed.** One user had two workspaces of 16 MiB on a task, and the bucket ignored the writes of one's parts. The other's save failed with none of its parts sent, and its error named the first's folder.

**Likely cause.** A user's large saves go one at a time on a task, and the failure of one is passed to all that have not begun (`Job::shares_failure_of` in `crates/worker/src/task/chores.rs`). Its fix went with [the design that kept workspaces apart](../workspaces-apart-at-the-store.md).

**Test.** `test_a_save_does_not_fail_for_the_silence_of_its_users_other_workspace` in `tests/open_bugs/test_open_partly_silent_stores.py`.
