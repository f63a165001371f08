# The number of shards changes the bits of training

**Found by** the independent test pass on arithmetic, at `dd8ab6c7`.

**How it showed.** After a weight went from one shard to two, `z + gelu(z)` and attention with learned queries trained to other bits.

**Cause.** Over a whole sharded variable a fused operation was replaced by its definition before it was differentiated. The definition's gradient adds its terms in another order, and sums over a broadcast earlier.

**Fix.** The graph remembers which fused operation an expansion stands for, and differentiates that. Its gradient is then expanded in the same way. A gradient's definition now broadcasts first and sums last, as its kernel does, so the test of definitions no longer excuses broadcasts. Identities at the inputs alone would have left the order of sums over replicas different. The fused order was kept, since far more models have it.

**Cost.** Steps with a fused operation over a whole sharded variable are other work than before, and can change in their last bits once.

**Test.** In `tests/graph/test_exact_arithmetic.py`, `test_the_number_of_shards_changes_no_bit_of_a_gradient`. Also `a_fused_operation_gives_the_bits_of_its_definition`.
