# A signal to a launcher kills the rest of a pipeline

**Found by** the test pass on the operator's tools.

**How it showed.** The command was `train | tee log`. After SIGTERM or SIGINT to the launcher, nothing more of the program's output came out, and its next `print` failed.

**Cause.** The launcher passed the signal on to `tee` at the same moment as to the program.

**Fix.** A process that reads another's output, and has no handler for the signal, is told only once that other has ended. A signal to the whole process group, as from a terminal, still reaches `tee` by itself, as it does with no launcher.

**Test.** Rows of `test_a_signal_reaches_the_program_once_and_it_has_time_to_save` in `tests/launch/test_signals.py`.

**Cost.** None.
