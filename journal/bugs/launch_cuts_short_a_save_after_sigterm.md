# A launch cuts short a save after SIGTERM

**Found by** the test pass on fixes.

**How it showed.** After SIGTERM to the group, a second signal interrupted the save in three runs of four. Under `bash -c`, the shell died and the cluster ended before the save. SIGINT to the launcher alone stopped nothing.

**Cause.** The launcher guessed from a signal's number whether the command had it too, and waited for only one process.

**Fix.** `launch/_command.py` keeps an idle process in its group, whose death shows that the group was signalled. Otherwise it passes the signal on: SIGINT to all the command's processes, and SIGTERM to each whose parent has gone. It then waits for them all. It knows them by a variable in their environment.

Scripts that trap the signal needed [more](launch_signals_a_wrapped_program_twice_or_never.md).

A process group for the command was rejected. It would lose the terminal, Ctrl-Z and a SIGKILL to the launcher's group, and a signal to a whole job would still come twice.

**Test.** `test_a_signal_reaches_the_program_once_and_it_has_time_to_save` and the test after it, in `tests/launch/test_signals.py`.

**Cost.** A signal to the launcher alone is passed on half a second later.
