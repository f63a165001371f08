# A machine with the only sound copy is awaited without end

**Still open.** (other) If a machine goes away with a shard whose checkpoint is damaged, the steps that need it raise `Unavailable` for as long as it stays away. If it will never return, start an agent under its name, or restore an older checkpoint.

**Found by** a review of the exceptions that `docs/promises.md` lists, at `dd8ab6c7`.

**Cause.** No live shard is given up for a checkpoint that is known not to be whole (`is_irreplaceable`, in the coordinator's `shards/rehoming`). The same holds while a store that was copied by hand is refused.

**The wait is the price of the saved model.** The leader cannot tell a machine that is gone from one that is cut off. After any limit it could do one of two things.

| It could | But then |
|---|---|
| Give the shard up | Its steps get `CheckpointError` in place of `Unavailable`, and a machine that returns a moment later can no longer save the model |
| Go back to an older checkpoint | It undoes a confirmed save, which that machine could have kept |

Only an operator knows that the machine is gone, and has both ways to say so. Each call still ends within the bound, and its error names both ways. Both were tried on real processes, with the machine killed.
To end the wait by itself, the leader would have to lose data that can't be replaced. So there is no safe fix.

**Test.** The coordinator's `the_wait_for_such_a_shard_ends` shows it. `a_shard_whose_checkpoint_is_damaged_is_waited_for` holds the model safe meanwhile, and `the_error_says_why_such_a_shard_is_awaited_and_how_to_end_that` checks the error.
