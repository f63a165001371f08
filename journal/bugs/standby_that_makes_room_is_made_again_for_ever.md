# A standby that makes room is left behind and made again for ever

**How it showed.** In a scripted test, a standby was moved out of a recovered workspace's way, to a machine that stuttered and was slow to confirm it. It was copied again and again, and each time cost an epoch.

**Cause.** Once [moves could go to such a machine](healthy_copy_is_left_behind_as_stuttering.md), only a shard's new home was kept from being left behind as slow. A new standby was given up, and was still asked for.

**Fix.** Neither is left behind until its move is over.

**Test.** `a_standby_that_makes_room_for_another_workspace_is_not_left_behind_and_made_again_for_ever`, in the coordinator's `tests/remedies.rs`.
