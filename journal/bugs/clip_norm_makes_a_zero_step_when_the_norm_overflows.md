# `clip_norm` made a step of zero when the norm overflowed

**How it showed.** With float32 gradients of 1e20, or float64 ones of 1e200, a clipped step committed with every gradient at 0. `global_norm` was infinite.

**Cause.** The gradients were finite, and passed their check. Their squares were not, so the scale was `max_norm` over infinity.

**Fix.** The squares are also summed in float64, in a larger unit if the gradients have that type. That sum is used only if the first is infinite, so other steps give the same bits as before.

Two siblings: an infinite `max_norm` made the scale infinity over infinity, which is NaN, and gradients that were given as integers had it rounded to 0. Now the scale is 1 below `max_norm`, and is always a float.
Three more: the squares of float32 gradients under 1e-19 underflowed, so their norm was 0, as did the scale for a `max_norm` that small. The squares of integers wrapped around. And a `max_norm` of 0 made gradients of 0 NaN.
So the float64 sum is also used where the norm or `max_norm` is under 1e-15, in a smaller unit if need be, and integers are squared as float64.

**Test.** `test_gradients_whose_squares_overflow_are_clipped_like_any` and the three after it, in `tests/graph/test_training_aids.py`.

**Cost.** A second pass over the gradients: a clipped step with a million weights and 8,192 rows of a table took about a tenth longer. With float64 gradients that pass waits for the first, which sets its unit. Steps without clipping are unchanged.
Even a mere check of the norm would be another graph. So a step that clips, or uses `global_norm`, is other work than in 0.2, and its loop cannot be resumed across the upgrade.
