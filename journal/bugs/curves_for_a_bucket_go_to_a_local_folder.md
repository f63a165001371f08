# Curves for a bucket go to a local folder

**Found by** the test pass on untried promises, at `f863f90e`.

**How it showed.** `sw.fit(logdir="s3://b/logs")` wrote to a local folder called `s3:`, with no error.

**Cause.** Any `logdir` was taken for a path.

**Fix.** An address raises `ValueError` before the first step.

**Test.** `test_a_buckets_address_is_not_taken_for_a_folder` in `tests/client/test_fit_curves.py`.

**Cost.** None.
