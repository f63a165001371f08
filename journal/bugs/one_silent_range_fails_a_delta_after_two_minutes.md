# One silent range fails a delta

**Found by** the independent test pass on known bugs and review, at `dd8ab6c7`.

**How it showed.** One ranged GET got no answer. The export waited 120 s and failed.

**Cause.** It was the only request with no hedge and no watch for silence.

**Fix.** Each range is asked for and received as a whole object is.

**Test.** `test_a_range_that_gets_no_answer_is_asked_for_again`, in `tests/cluster/test_export_destinations.py`.

**Cost.** None.
