# A launcher ends a filter that is behind

**Found by** the test pass that stalled the tests' processes at random. Two cases of `test_a_signal_reaches_the_program_once_and_it_has_time_to_save` failed.

**How it showed.** After a signal to `stepwise launch -- bash -c 'python train.py | tee log'`, the program's last lines were missing from the output and from the log.

**Cause.** A filter is spared while its writer saves. It got the signal as soon as that had gone, whether or not it had read the rest.

**Fix.** It gets the signal only while it sleeps on an empty pipe that some other process keeps open. At the end of its input it exits by itself.

**Test.** `test_a_filter_that_is_behind_passes_on_the_programs_last_words` in `tests/launch/test_signals.py`.

**Cost.** None.
