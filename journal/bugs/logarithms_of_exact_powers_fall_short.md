# Logarithms of exact powers fell short

**How it showed.** `sw.log2` of a float32 8192 was 12.999999, so buckets by `floor` differed from NumPy's.

**Cause.** `log2` and `log10` divided `log` by a constant, which rounds twice.

**Fix.** They are kernels, which work in more than their type's precision and round once.

**Test.** `tests/graph/test_numpy_corners.py` tries every power of 2 in both types, and powers of 10 up to the 22nd. `crates/tensor/tests/kernels.rs`
holds them to one unit in the last place.

**Cost.** Their last bits have changed, and they do more arithmetic for each element. Graphs have two new operations, which is a change of protocol.
