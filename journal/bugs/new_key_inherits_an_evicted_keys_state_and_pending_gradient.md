# A new key takes over an evicted key's momentum and pending gradient, if another step did the evicting

**Found** at `dd8ab6c7`, by the independent test pass on arithmetic.

**How it showed.** A new key moved by its predecessor's moments, or its pending gradient.

**Cause.** A step resets only the state that its graph had when it was compiled.

**Fix.** A step is compiled again when its session compiles one with more of that graph's state. Between graphs, `STATE/resets` shows that rows were missed, and the step that would use them fails.

**Test.** `test_a_new_key_gets_no_state_that_a_later_step_kept_for_an_old_one` in `tests/cluster/test_table_upkeep.py`.

**Cost.** One small variable for each variable of state. A step that was compiled again is other work, so a key from before then gives `KeyConflict`.
