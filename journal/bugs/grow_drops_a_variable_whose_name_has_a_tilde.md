# `grow` drops a variable whose name has a tilde

**Found by** the independent test pass on the record of clients, at `dd8ab6c7`.

**How it showed.** Growing `table` dropped the user's own `~table`.

**Cause.** A growth took any variable of that name for the remains of an earlier one.

**Fix.** A stand-in is called `~growing-WORD/NAME`, with a random word.

**Cost.** Stand-ins that `dd8ab6c7` left behind must be dropped by hand.

**Test.** In `tests/client/test_interrupted_growth.py`, `test_a_variable_with_a_tilde_stays`.
