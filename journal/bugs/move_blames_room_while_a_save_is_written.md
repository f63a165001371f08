# A move blames room while a save is written

**Found by** the independent test pass on the record of clients, at `dd8ab6c7`.

**How it showed.** Three parameter machines held one variable of 4 KB. During a save it was moved twice, and the second move raised "no parameter task there has room". [The twelfth check](../promise-check-12.md) saw that error once after a freeze, probably for the same reason.

**Cause.** `Shards::preferred_holders` in `crates/coordinator/src/shards/copies.rs` keeps the old copy for as long as a save or a read is pinned before the new one, so the shard has three holders. `emptiest_tasks` in `shards/moves.rs` rules out every holder's machine, the surplus copy's too, finds no task, and `place_move` reports that as `no_room`.

**Fix.** If no machine without a copy has room, the move takes a copy that the shard has to spare.

**Test.** `a_shard_may_move_to_a_copy_that_is_kept_for_a_save` in the coordinator's `tests/passing_conditions.rs`, and `tests/cluster/test_passing_conditions.py`.

**Cost.** None.
