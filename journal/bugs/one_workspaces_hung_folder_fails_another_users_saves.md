# One workspace's hung folder fails another user's saves

**Found by** the independent test pass on known bugs and review, at `dd8ab6c7`.

**How it showed.** A mount that never answered covered the folder of a workspace of 200 variables, which kept trying to save. Another user's saves succeeded at first, and failed once 128 threads were stuck on the task.

**Cause.** `Watchdog::admit` counted stuck threads for the whole store, and from `MOST_STUCK` on failed every call but one in 20 s.

**Fix.** It fails only the calls of the workspaces that have left such threads, as part of [keeping workspaces apart](../workspaces-apart-at-the-store.md).

**Test.** `test_saves_go_on_beside_other_users_hung_folders` in `tests/cluster/test_hung_folders.py`. It hangs four workspaces' folders, to get there sooner.

**Cost.** Each further hung workspace can leave one round of its calls behind, beyond the 128 threads.
