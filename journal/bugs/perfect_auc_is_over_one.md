# A perfect AUC is over one

**Found by** the test pass on untried promises, as a lead.

**How it showed.** Over 80,000 examples it was 1.0000000000005616.

**Cause.** The rounding of a running sum of shares.

**Fix.** The area is clipped to the range from 0 to 1.

**Test.** `test_rounding_takes_no_area_past_one` in `tests/client/test_evaluate_beside_changes.py`.
