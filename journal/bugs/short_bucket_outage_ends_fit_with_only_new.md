# A short outage of a bucket ends `fit` with `only_new`

**Found** at `dd8ab6c7`, by the test pass on connectors.

**How it showed.** `fit` raised a bare `TimeoutError`.

**Cause.** The sampler let the reader's errors through.

**Fix.** It raises `Unavailable` or `StepFailed`, as a step does.

**Test.** `test_fit_waits_out_an_outage_while_it_samples_files`, in `tests/cluster/test_data_records.py`.

**Cost.** None.
