# A growth that waits for a rescue holds up every save

**Found by** the test pass on the operator's tools. [An earlier fix](reshard_during_a_notice_loses_steps.md) caused it.

**How it showed.** A shard needed longer than its machine's notice, and the job saved at once. Another session's `grow` was waiting for that shard. The save did not begin until the agent had stopped, and 100 steps were lost.

**Cause.** No save begins while a drop waits for nothing but saves. A growth that waited for a rescue was taken for such a drop. A reshard whose own save was written before the notice held up later saves too, from the head of their queue.

**Fix.** Saves pass a growth that waits for a rescue. A reshard that is ahead of a save gives way to it, if the rescue is short of time.

**Test.** `no_save_waits_behind_a_growth_or_a_reshard_for_a_rescue_that_may_be_late`, in the coordinator's `tests/notices.rs`.

**Cost.** Such a reshard raises `Unavailable`, and has changed nothing.
