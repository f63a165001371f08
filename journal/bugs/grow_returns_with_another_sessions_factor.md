# `grow` returns with another session's factor

**Found by** the independent test pass on leads, at `dd8ab6c7`.

**How it showed.** Of two growths at once, the one that returned had installed the other's copy.

**Cause.** Their stand-ins had the same name.

**Fix.** Each growth's stand-ins have a random word in their names.

**Cost.** None.

**Test.** In `tests/client/test_interrupted_growth.py`, `test_another_sessions_copy_is_not_installed`. `test_a_copy_that_another_growth_has_left_does_not_take_a_tables_place` expected a refusal, and now expects a growth with the later write in it.
