# `fit` leaves out its callback for batches whose results went with the log

**How it showed.** A checkpoint held batches for which `on_result` had yet to be called, and the masters' log was lost. The loop went on without those calls, so their changes were missing, with no error.

**Cause.** After any failure the loop let go of the results in its window, and asked for them again by key. The cluster keeps none across a lost log, and none of over 64 KiB. An expired result was left out.

**Fix.** The loop keeps the results that have come until it has reported them. If one never came, and the callback is known to make changes, it raises `ResultExpired`.
A callback that has made no change so far is still left out for that batch, as `sw.fit` says.

**Test.** `test_it_calls_back_for_batches_whose_results_the_cluster_no_longer_has` and the one after it, in `tests/client/test_fit_callbacks.py`.

**Cost.** A loop whose callback makes changes, and which fetches over 64 KiB, can raise when the leader changes.
