# A put-back that is paused before it has read anything

**Found by** `tests/cluster/test_late_requests.py` with `STEPWISE_EVERY_REQUEST=1`, in which 2 of 17 cases failed.

**How it showed.** A put-back was paused at its very first request. A second ended, a cluster saved, and the first then woke and replaced that save.

**Cause.** The test was wrong. Until its first answer a command knows nothing of the store, and the store nothing of it, so it is just like one that was begun later. No rule could refuse one and allow the other.

**Fix.** For that one request, the test expects what a later put-back gives. The command succeeds, and the replaced save can be had again by the steps that it prints. All the other checks follow as before.
Both cases had stopped at that request, and now pass at every other.
