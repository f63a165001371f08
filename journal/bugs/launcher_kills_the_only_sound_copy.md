# A launcher kills the only sound copy

**How it showed.** Found by the independent test pass on operating. With a damaged checkpoint, a machine that was paused for 30 s was replaced, and the saved model was gone.

**Cause.** The launcher timed the grace by its own clock.

**Fix.** The status says whether the masters await a machine, and the launcher replaces none that they do. Waiting until it has no shards would not do, since those may have nowhere to go but its replacement.

**Test.** `test_a_machine_with_the_only_sound_copy_outlives_its_grace` in `tests/launch/test_signals.py`.

**Cost.** The status has one more field.
