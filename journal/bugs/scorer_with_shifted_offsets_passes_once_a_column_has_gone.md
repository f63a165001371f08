# A scorer with shifted offsets passes once a column has gone

**Found by** the test pass on the last fixes of the clients.

**Cause.** [Our fix](matrix_that_loses_a_column_and_later_gains_one_is_refused.md). A step could agree with an older set of offsets instead of the latest.

**Fix.** If the latest has its width, it must agree with that.

**Test.** `tests/cluster/test_offsets.py`.
