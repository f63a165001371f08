# `fit(skip_nonfinite=True)` could spin for ever

**How it showed.** The step read a dataset and was fed too, and one feed was NaN. `fit` submitted the same sixteen keys for ever.

**Cause.** The steps behind the failed one had other feeds, and committed on its rows. The loop then tried the same window again, whose keys
answered the same every time.

**Fix.** Those steps had also paired their feeds with the wrong rows, so ending the spin was not enough. When it may skip, the loop runs
such a step one at a time. If steps behind a failed one have committed for any other reason, it runs the failed one by itself, which either
commits or is skipped.

**Test.** `test_a_bad_feed_is_skipped_with_its_own_rows`, in `tests/client/fit_recovery/test_fit_skipped_rows.py`.

**Cost.** With `skip_nonfinite=True`, a step that both reads a dataset and is fed has only one in flight.
