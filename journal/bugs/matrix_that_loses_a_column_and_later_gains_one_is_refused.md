# A matrix that loses a column and later gains one is refused

**Found by** the test pass on the last fixes of the clients.

**Cause.** [Our fix](changed_offsets_of_a_fed_matrix_pass.md). It held a step to every earlier set of offsets, and the first had the same width.

**Fix.** A step is held to the latest set, and only to the order of the older ones. A scorer may repeat a feature's columns.

**Test.** `tests/cluster/test_offsets.py`.
