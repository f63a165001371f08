# A save retires the backup's checkpoint too soon

**Found by** the simulator, in `named-backups` 1540019743 at `6ba64e06`.

**How it showed.** Just after a put-back, a name was refused for the backup's checkpoint, which was listed both before and afterwards.

**Cause.** A save retired it, and the next inspection took it from the backup again. We first blamed the check, since the refusal was true of the log. But the guide says that this checkpoint is kept until a later save is whole.

**Fix.** While a repair is owed, no save retires the checkpoint that the workspace would fall back on. The check is as it was.

**Cost.** The checkpoints after that one stay too, until the next save after the repair.

**Test.** `no_save_retires_the_backups_checkpoint_before_it_is_found_whole`, in the coordinator's `tests/repairs/going_back.rs`.
