# A signal to a launcher kills the rest of a pipeline

**Found by** the test pass on the operator's tools.

**How it showed.** The command was `train | tee log`. After SIGTERM or SIGINT to the launcher, nothing more of the program's output came out, and its next `print` failed.

**Cause.** The launcher passed the signal on to `tee` at the same moment as to the program.

**Fix.** A filter such as `tee`, `grep` or `sed` that reads another's output is told only once that other has ended, unless that one ignores the signal. A signal to the whole process group, as from a terminal, still reaches `tee` by itself, as it does with no launcher.

**What failed.** The first fix spared any reader with no handler for the signal. The test pass on fixes showed that in `zcat data | train` the trainer then saw its data end, and made its final save. It also waited for ever behind a background job that was deaf to SIGINT. The second took a trainer for deaf if it ignored further signals while it saved, so that is now settled before the signal is sent.

**Test.** `test_a_program_does_not_outlive_a_signal_to_see_its_input_end`, and rows of `test_a_signal_reaches_the_program_once_and_it_has_time_to_save` in `tests/launch/test_signals.py`.

**Cost.** None.
