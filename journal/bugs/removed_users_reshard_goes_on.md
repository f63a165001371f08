# A removed user's reshard went on

**How it showed.** A guest asked for a reshard, and the owner's `share([])` returned while it was being written. It then took effect, and the owner's
next step failed with `GraphError`, since its variable had another count of shards. Up to 64 could be left waiting.

**Cause.** A reshard outlasts its session, and ending a user's access only closed her sessions.

**Fix.** A reshard names its user, and is given up if she has been removed or revoked, whether or not she is still connected. So is
[the rest of her work](removed_users_work_is_finished.md).

**Test.** `no_reshard_is_finished_for_a_user_whose_access_has_ended`, in the coordinator's `tests/access`.
