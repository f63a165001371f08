# A bag in parts changes bits after a reshard

**Found by** the independent test pass on leads, at `dd8ab6c7`.

**How it showed.** A bag with `parts=2` over 1,004 rows gave other bits on 8 shards than on 4.

**Cause.** A part began at a shard's start, which was row 502 or 504.

**Fix.** The parts divide the rows, whatever the shards. To move the shards' starts instead would have changed the layout of every stored variable.

**Cost.** If the rows are no multiple of the shards, two parts can share a shard, and one may then send rows between machines. With 40,001 rows, 3,000 bags of 60 ids sent 22 MB a step, where under 3.9 MB had crossed. [That has been mended](uneven_bags_in_parts_send_their_rows.md). `test_a_bag_in_parts_is_the_sum_of_its_parts` has the new cuts.

**Test.** In `tests/graph/test_exact_arithmetic.py`, the case `a bag in parts`.
