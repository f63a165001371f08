# `StreamingAUC` is NaN beside many ties

**How it showed.** `StreamingAUC` can be NaN if half or more of the examples have exactly one score.

**Found by** the independent test pass on connectors, at `dd8ab6c7`.

**Cause.** A bin's moments cannot tell ties from scores that are nearly tied. To judge the doubt by the scaled estimate removed the NaNs, but the test pass on the last fixes then got results that were off by 0.008 for a nearly collapsed model. That was undone.

**Fix.** The estimate from moments is gone. Two finer histograms give the order within bins, and a bound on the error decides between a number and NaN. See [the design](../a-bound-for-the-streaming-auc.md).

**Cost.** 30 MiB a metric, where `dd8ab6c7` has 14, and two more scatters in each update.

**Test.** `tests/graph/test_streaming_auc.py`.
