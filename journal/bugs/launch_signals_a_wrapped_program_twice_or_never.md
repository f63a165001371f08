# A launch signals a wrapped program twice, or never

**Found by** the test pass on the fixes of memory and shards, at `8bc08f6a`. `dd8ab6c7` saved in neither case.

**How it showed.** SIGTERM went to the launcher alone. Under `train & trap 'kill $!' TERM; wait`, a second signal interrupted the save. Under `trap cleanup TERM; train; true`, the program trained on and the launcher waited for it. Under `train; true` it saved.

**Cause.** `see_out` in `launch/_command.py` signalled a process when its parent had gone, and only then.

**Fix.** A shell's foreground job is told at once, since the shell runs no trap until that ends. Its background jobs are told only if the signal killed the script. They are known by the signals that a shell has them ignore. After Ctrl-C the launcher does not wait for them, since they never hear of it.

To take the status 143 as a sign that the signal was passed on was tried first, but a script may end with any.

**Test.** The last six rows of `test_a_signal_reaches_the_program_once_and_it_has_time_to_save` in `tests/launch/test_signals.py`.

**Cost.** A background job that a trapping script leaves running keeps the cluster until a second signal.
