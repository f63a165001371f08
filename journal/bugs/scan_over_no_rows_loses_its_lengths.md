# A scan over no rows loses the lengths of its rows

**Found by** the test pass on clients, at `dd8ab6c7`.

**How it showed.** With rows whose length varies, the stack had the shape (0, 0). A step then failed if one replica had no rows and another had some.

**Cause.** With no round to show them, every length that varies was taken for 0.

**Fix.** They are inferred from the operands' real shapes. A length that depends on values is still 0. To run the body on blanks could fail, or never end.

**Test.** `test_a_scan_over_no_rows_keeps_the_lengths_of_its_rows`, in `tests/graph/test_nothing_lost_in_silence.py`.
