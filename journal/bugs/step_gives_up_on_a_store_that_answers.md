# A step gave up on a store that was answering

**How it showed.** In `flaky-stores` 33001755, with no fault, a workspace's first step raised `Unavailable` after 12 s, and said that the store did not answer. The store had answered
every request. The step needed a manifest, which followed another whose write took 7 s, and it counted 0.1 s too late.

**Cause.** A step's whole wait for a manifest was taken for an outage, though it can be six requests in turn and more.

**Fix.** While the store has answered one of those requests within 12 s, and has failed none, the wait is a stall and no outage. The step's account of stalls ends it, at 24 s.

A single request that is silent for 12 s is still an outage. So in `flaky-stores` 77303840, with no fault, a step raised `Unavailable` when its manifest's own write took 12.7 s, from 69.15 s to 81.85 s.
[Marks](late_manifest_passes_for_a_backup.md) had no part in that: the workspace's last was answered before the step came, and the next was sent after it had failed. It is one of [the writes that straggle](small_saves_crawl_on_a_slow_store.md).

**Test.** `a_step_outwaits_a_manifest_that_is_slow_and_not_one_that_is_silent_or_endless`, in the coordinator's `tests/store_waits.rs`.

**Cost.** On a store that answers and never finishes a manifest, such a step fails after 24 s and not 12 s.
