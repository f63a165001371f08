# `StreamingAUC` counted NaN as a probability of 0

**How it showed.** Two positives, and two negatives whose probabilities were NaN, gave an AUC of 1. `sw.metrics.auc` gives NaN.

**Cause.** NaN is neither below 0 nor over 1, so it passed the check, and the cast put it in the first bin.

**Fix.** It fails the step, as a loss that is not finite does. So `skip_nonfinite=True` leaves that batch out, and counts it.

A sibling: a NaN label, as a missing one may be, counted as a negative. It now fails that step too, as an infinite one does, and makes `sw.metrics.auc` NaN.

**Test.** `test_a_streaming_auc_does_not_count_nan_as_zero` and `test_an_auc_does_not_count_a_nan_label_as_negative`, in `tests/graph/test_numpy_corners.py`.

**Cost.** Two more checks in such a step, which is therefore other work than in 0.2. So is one that uses `sw.metrics.auc`.
