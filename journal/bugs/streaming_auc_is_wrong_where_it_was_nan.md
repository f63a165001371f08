# `StreamingAUC` is wrong where it was NaN

**How it showed.** `StreamingAUC` has been off by up to 0.008, in place of NaN, when nearly all logits lie within about a hundred-thousandth of each other and a few lie further out. Use `sw.metrics.auc` for a model whose scores hardly differ.

**Found by** the test pass on the last fixes, at `389a993b`. `dd8ab6c7` gives NaN for the test's scores, though it is off by 0.0015 for some like them.

**Cause.** `_evenness` in `metrics.py` takes a narrow cluster of scores for ties, and shrinks the bin's lead. `result` then compares the shrunk estimate with the limit beyond which it gives NaN.

**Fix.** The doubt is judged by the estimate before it is shrunk.

**Test.** `tests/graph/test_streaming_auc.py`. [A bound](../a-bound-for-the-streaming-auc.md) has since replaced that estimate.
