# The silent writes of one workspace fail its user's other save

**Found by** the independent test pass on known bugs and review, at `dd8ab6c7`.

**How it showed.** One user had two workspaces of 16 MiB on a task, and the bucket ignored the writes of one's parts. The other's save failed with none of its parts sent, and its error named the first's folder.

**Cause.** A user's large saves went one at a time on a task, and the failure of one was passed to all that had not begun.

**Fix.** A save shares only its own workspace's failures. One that has waited 4 s [begins with its buffers on disk](../workspaces-apart-at-the-store.md).

**Test.** `test_a_save_does_not_fail_for_the_silence_of_its_users_other_workspace` in `tests/cluster/test_partly_silent_stores.py`.
