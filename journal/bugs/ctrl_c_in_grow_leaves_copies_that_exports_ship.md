# Ctrl-C in `grow` leaves copies that exports ship

**Found by** the independent test pass on leads, at `dd8ab6c7`.

**How it showed.** An export after an interrupted growth was five times its size.

**Cause.** Stand-ins were dropped only after one of our own errors, and exports took them for weights.

**Fix.** They are dropped after any exception. Those of a killed program are left out of every export, and the next growth of that table drops them.

**Cost.** None.

**Test.** In `tests/client/test_interrupted_growth.py`, `test_an_interrupt_leaves_no_copy` and the test after it.
