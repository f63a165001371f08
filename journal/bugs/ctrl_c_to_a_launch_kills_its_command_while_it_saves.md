# Ctrl-C to a launch kills its command while it saves

**How it showed.** Found by the independent test pass on leads. A command that saves when it is interrupted saved nothing.

**Cause.** The launcher ended the command and the cluster at once.

**Fix.** It passes SIGTERM on, leaves Ctrl-C to the terminal, and waits. A second signal kills the command.

**Test.** `test_an_interrupted_command_keeps_its_cluster_until_it_has_saved` in `tests/launch/test_signals.py`.

**Cost.** SIGINT to the launcher alone had to be sent twice, until [a later fix](launch_cuts_short_a_save_after_sigterm.md).
