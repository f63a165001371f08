# `StreamingAUC` is off for skewed scores in one bin

**How it showed.** `StreamingAUC` can be off by a few thousandths, in place of NaN, when nearly all logits lie within a ten-thousandth of each other.

**Found by** the test pass on the last fixes, at `389a993b`. `dd8ab6c7` has it too.

**Cause.** `result` in `metrics.py` gives NaN only if its estimate within bins is large. That comes from the classes' mean scores, which can be close though their ranks are not.

**Fix.** The estimate from moments is gone. Two finer histograms give the order within bins, and a bound on the error decides between a number and NaN. See [the design](../a-bound-for-the-streaming-auc.md).

**Cost.** 30 MiB a metric, where `dd8ab6c7` has 14, and two more scatters in each update.

**Test.** `tests/graph/test_streaming_auc.py`.
