# A bag in parts changes bits after a reshard

**Found by** the independent test pass on leads, at `dd8ab6c7`.

**How it showed.** A bag with `parts=2` over 1,004 rows gave other bits on 8 shards than on 4.

**Cause.** A part began at a shard's start, which was row 502 or 504.

**Fix.** The parts divide the rows, whatever the shards. To move the shards' starts instead would have changed the layout of every stored variable.

**Cost.** If the rows are no multiple of the shards, two parts can share a shard, and one may then send rows between machines. That was not timed.

**Test.** In `tests/graph/test_exact_arithmetic.py`, the case `a bag in parts`.
