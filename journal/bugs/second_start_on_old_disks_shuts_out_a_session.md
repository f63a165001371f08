# A second start on old disks shuts out a session

**Found by** a sweep of the simulator (`quotas` 1540035231, at `6ba64e06`). It came of [an earlier fix](open_session_misses_the_loss_when_disks_and_store_go_back.md), so `dd8ab6c7` does not have it.

**How it showed.** The masters started from their disks twice, and the second time those lacked a session's last connection. That session got `InvalidRequest` for good, though nothing was lost.

**Cause.** The first start holds each session to the log as it then was. The session's next `Open` lifts that, but is not a counted change, so no witness misses it. The session acknowledges a later loss.
Disks that lack only that `Open` then hold it to the old limit again, and it seems to know too much.

The same record had the opposite gap. A session that the old disks did not know was held only to the last start, so after two it could miss the loss of its steps.

**Fix.** The session remembers, since it outlasts the disks. A workspace lists its last 32 starts, and tells each session that it opens. A session that comes back is held to the first start that it has not come through.

**Weighed, and not built.** Such an `Open` could be counted, and wait for the witnesses. But then it would end a resting workspace's rest, or need the store. One start's id is too little to tell a session, since the next disks may lack that start.

**Test.** The coordinator's `a_session_comes_back_to_disks_that_lack_only_its_last_opening` and `a_session_whose_steps_went_with_old_disks_is_refused_however_many_starts_it_has_missed`.

**Cost.** A field of up to 32 numbers in `Open` and its answer, in protocol 13. A client of `dd8ab6c7` cannot say, so the log's record decides for it, with both gaps.
