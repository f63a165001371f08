# A warm start did not wait for its source's history

**How it showed.** In `uploads` 31000077, a compile that started a variable from another workspace raised `Unavailable` at once, some seconds after the log had been lost and
with no fault left. Its source was about to be taken in.

**Cause.** A source that is [still being read](lost_log_waits_for_every_history.md), or that a new leader has yet to look for, was a final refusal.

**Fix.** The compile waits for it as for any trouble, and so for as long as opening that workspace would.

**Test.** `a_warm_start_waits_for_the_history_of_its_source`, in the coordinator's `tests/histories.rs`.

The listing of a checkpoint, with which a fork begins, had the same flaw (`names` 1410025016 at `bf0fc842`). It now waits likewise (`the_listing_of_a_checkpoint_waits_for_the_history_of_its_workspace`).
