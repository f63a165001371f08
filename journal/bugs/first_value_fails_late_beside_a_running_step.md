# A first value fails late beside a running step

**Found by** the test pass on the fixes of stores and calls. It is in `dd8ab6c7`.

**How it showed.** While its session had a step running, a compile whose first value met a silent store failed after 31 s.

**Cause.** Only sessions with no running step were taken to be waiting for first values, so the leader vouched for the compile.

**Fix.** A compile that makes a variable is among the calls that wait for the store, while first values are being written.

**Test.** `test_a_first_value_fails_in_time_and_alone_beside_a_long_step` in `tests/cluster/test_neighbours.py`.

**Cost.** None.
