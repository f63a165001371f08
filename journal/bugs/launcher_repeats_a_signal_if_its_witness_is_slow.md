# A launcher repeats a signal if its witness is slow

**Found by** the test pass that stalled the tests' processes at random.

**How it showed.** One Ctrl-C reached the launched program twice. The second could interrupt its save.

**Cause.** A witness in the launcher's group shows by its death that a signal went to the whole group. One that had not died within 0.5 s was taken to have had none.

**Fix.** The launcher then ends the witness's input, and goes by its status.

**Test.** `test_a_signal_to_the_group_is_not_repeated_because_its_witness_is_slow_to_die` in `tests/launch/test_signals.py`.

**Cost.** None.
