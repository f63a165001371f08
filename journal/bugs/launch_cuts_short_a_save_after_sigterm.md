# A launch cuts short a save after SIGTERM

**Still open.** (other) A program under `stepwise launch` cannot save at SIGTERM if a shell stands between them, and gets the signal twice if it was sent to the whole group, as by `timeout`. Start it with `exec`, and have its handler ignore a second SIGTERM.

The test pass on fixes found it. After SIGTERM to the group, the second signal interrupted the save in three runs of four. Under `bash -c`, the shell died and the cluster ended before the save in both of two runs.

The cause is `wait_for` in `launch/__main__.py`. It passes SIGTERM on to a command that shares its group, and waits only for that one process. No fix has been tried.

`tests/open_bugs/test_kept_fetches_and_launch_signals.py` shows the case of the shell.
