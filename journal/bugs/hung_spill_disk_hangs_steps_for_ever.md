# A task whose main thread was stuck counted as well

**How it showed.** A task spilled to a disk that had hung. Every step, read and save that needed it hung for ever, even with a second copy, and the
status showed it as up.

**Cause.** A task's beats come from a thread of their own, and nothing watched the thread that does the work.

**Fix.** The beating thread watches it (`node::main_thread`). If it has work, and for 3 s neither runs nor waits for a core, the task says so, and its
agent treats it as halted. It is then frozen like any other: steps go on with another copy or fail in time, and its shards are kept in case it goes
on.

**Test.** `tests/cluster/test_stuck_tasks.py`, which stops just that thread. The program that first showed the bug looks at the hung write as soon as the
neighbour's calls have ended, which is now after 7 s, and so still reports it. Made to wait for the write too, it saw `Unavailable` after 19 s.

**Cost.** One system call for each beat of an idle task. A single call into a slow disk that takes over 6 s now interrupts the steps on that task.
