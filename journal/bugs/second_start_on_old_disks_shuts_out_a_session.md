# A second start on old disks shuts out a session

**Still open.** (other) If the masters start from their disks twice, and the second time those lack a session's last connection, that session can get `InvalidRequest` ("not the workspace that ran this session's steps") for good. Nothing is lost, so open a new session of the run.

**Found by** a sweep of the simulator (`quotas` 1540035231, at `6ba64e06`). It comes of [an earlier fix](open_session_misses_the_loss_when_disks_and_store_go_back.md), so `dd8ab6c7` does not have it.

**Cause.** The first start holds each session to the log as it then was. The session's next `Open` lifts that, but is not a counted change, so no witness misses it. The session acknowledges a later loss.
Disks that lack only that `Open` then hold it to the old limit again, and it seems to know too much.

**Weighed, and not built.** Such an `Open` could be counted, and wait for the witnesses. But then it would end a resting workspace's rest, or need the store. To lift the limit without it would let a session miss a loss.

**Test.** The coordinator's `a_session_comes_back_to_disks_that_lack_only_its_last_opening`.
