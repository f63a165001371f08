# One workspace's hung folder fails another user's saves

**Still open.** (other) If the store is a folder and calls into one workspace's part of it hang, other workspaces' saves on the same tasks raise `SaveUnfinished` after a minute or so. Stop saving the hung workspace until its folder is mended.

**Found by** the independent test pass on known bugs and review, at `dd8ab6c7`.

**How it showed.** A mount that never answered covered the folder of a workspace of 200 variables, which kept trying to save. Another user's saves succeeded at first, and failed once 128 threads were stuck on the task.

**Likely cause.** `Watchdog::admit` in `crates/checkpoint/src/watchdog.rs` counts stuck threads for the whole store, and from `MOST_STUCK` on fails every call but one in 20 s. A count for each workspace went with [the design that kept workspaces apart](../workspaces-apart-at-the-store.md).

**Test.** `test_saves_go_on_beside_other_users_hung_folders` in `tests/open_bugs/test_open_hung_folders.py`. It hangs four workspaces' folders, to get there sooner.
