# Bags in parts send their rows if the shards do not divide the table

**Found by** the check of replaced tests, as [the cost of an earlier fix](bag_in_parts_changes_bits_after_a_reshard.md).

**How it showed.** With 40,001 rows, 3,000 bags sent 22 MB a step, where `dd8ab6c7` sent under 3.9 MB.

**Cause.** A part now begins at a row that the shards do not decide. The planner pooled a part beside its shards only if no other part had rows in them.

**Fix.** A shard belongs to the part that has its middle row. A part is pooled beside its own shards, and its few rows in a neighbour's cross singly. A shared shard joins the two parts' gradients.

**Test.** `test_only_ids_sums_and_weights_cross` has its 40,001 rows again, and `test_the_rows_of_a_shard_that_two_parts_share_are_trained_as_in_the_serial_run` is beside it.
