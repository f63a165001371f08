# A transpose changed the bits of a NaN by placement

**How it showed.** A NaN with its sign bit set came out of a transpose with other bits on a cluster than in `sw.serial()`.

**Cause.** The tiled transpose stored through the matrix product's store, which makes NaNs canonical. The other two paths copy bits.

**Fix.** It stores through `Lanes::store_bits`, which changes nothing.

**Test.** `test_a_transpose_keeps_the_bits_of_a_nan` in `tests/client/test_odd_values.py`, before and after fusion, and on shards.
