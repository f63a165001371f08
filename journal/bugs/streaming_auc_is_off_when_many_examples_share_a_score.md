# `StreamingAUC` is off when many examples share a score

**Found by** the independent test pass on connectors, at `dd8ab6c7`.

**How it showed.** With half of the examples tied, one result of twelve was off by 0.0012, and two were NaN.

**Cause.** The order within a bin was estimated as if the scores filled it evenly.

**Fix.** The estimate is scaled down by the bin's kurtosis, which makes it exact in the limit of a few scores beside many ties. The largest error is now 0.00007. [Two NaNs remained](streaming_auc_is_nan_beside_many_ties.md), and [a bound](../a-bound-for-the-streaming-auc.md) has since replaced the estimate and its variable.

**Cost.** A third variable, `NAME/powers`, of 10 MiB by default. Steps that update the metric are other work than before.

**Test.** `tests/graph/test_streaming_auc.py`.
