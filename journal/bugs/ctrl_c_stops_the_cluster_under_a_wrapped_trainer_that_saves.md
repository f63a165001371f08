# Ctrl-C stops the cluster under a wrapped trainer that saves

**Found by** the test pass on the operator's tools.

**How it showed.** The command was `flock night.lock python train.py`, and the trainer ignored further SIGINTs while it saved. Ctrl-C killed the wrapper, the launcher stopped the cluster 0.3 s later, and the save failed.

**Cause.** The launcher does not wait for a process that is deaf to SIGINT, such as a shell's background job. It looked for those only after it had heard the signal. One that is sent to the whole group has reached the trainer by then.

**Fix.** The launcher notes once a second which signals the command's processes ignore, and goes by its last note before the signal. A process that is newer than that is deaf only if it is a background job.

**Test.** The `flock` row of `test_a_signal_reaches_the_program_once_and_it_has_time_to_save`, in `tests/launch/test_signals.py`.

**Cost.** The launcher lists the machine's processes once a second.
