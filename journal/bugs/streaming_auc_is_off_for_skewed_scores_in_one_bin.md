# `StreamingAUC` is off for skewed scores in one bin

**Still open.** (wrong answer) `StreamingAUC` can be off by a few thousandths, in place of NaN, when nearly all logits lie within a ten-thousandth of each other. Use `sw.metrics.auc` for a model whose scores hardly differ.

**Found by** the test pass on the last fixes, at `389a993b`. `dd8ab6c7` has it too.

**Cause.** `result` in `metrics.py` gives NaN only if its estimate within bins is large. That comes from the classes' mean scores, which can be close though their ranks are not. No fix was tried, for lack of time.

**Test.** `tests/open_bugs/test_open_skewed_scores.py`.
