# `StreamingAUC` was far off for rare clicks

**How it showed.** At one conversion in ten thousand it gave 0.648 for a true 0.776. Its 4,096 bins were equal in the probability, so nearly all scores shared the first.

**Fix.** 262,144 bins, equal in `z / (|z| + 16)` of the logit `z`. Bins equal in the logit itself would need a cut-off, past which the bug returns. A step adds only the rows
that it touches, where it used to add the whole histogram. The variable has a new name, so that counts in the old bins are never read as new ones.

**Nearly equal scores.** Whoever tried to break that found errors of up to 0.26 when all the logits fell in a few bins. Counts alone cannot tell those from true ties, so a second
variable has each bin's moments. They give an estimate of the order within it, and the result is NaN if more than 0.003 of it is estimated.

**Cost.** 15 MB a metric, which `result()` and `reset()` go through. Half as many bins were off by 0.0015 at a logit of -60 and a spread of 0.02.

**Test.** `test_a_streaming_auc_is_within_a_thousandth_at_any_base_rate`, for logits from -60 to 8 and spreads from 0.02 to 6.
