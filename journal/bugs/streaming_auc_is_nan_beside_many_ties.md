# `StreamingAUC` is NaN beside many ties

**Still open.** (other) `StreamingAUC` can be NaN if half or more of the examples have exactly one score. Use `sw.evaluate` with `sw.metrics.AUC`.

**Found by** the independent test pass on connectors, at `dd8ab6c7`.

**Cause.** A bin's moments cannot tell ties from scores that are nearly tied. To judge the doubt by the scaled estimate removed the NaNs, but the test pass on the last fixes then got results that were off by 0.008 for a nearly collapsed model. That was undone. A fix needs a count of each bin's commonest score.

**Test.** `test_it_is_not_nan_then`, in `tests/graph/test_exact_arithmetic.py`.
