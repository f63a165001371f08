# A move blames room while a save is written

**Still open.** (other) While a save is being written, `session.move` of a shard with two copies that has just been moved or copied can raise `PlacementError`, though there is room. Try again after the save.

**Found by** the independent test pass on the record of clients, at `dd8ab6c7`.

**How it showed.** Three parameter machines held one variable of 4 KB. During a save it was moved twice, and the second move raised "no parameter task there has room". [The twelfth check](../promise-check-12.md) saw that error once after a freeze, probably for the same reason.

**Likely cause.** `Shards::preferred_holders` in `crates/coordinator/src/shards/copies.rs` keeps the old copy for as long as a save or a read is pinned before the new one, so the shard has three holders. `emptiest_tasks` in `shards/moves.rs` rules out every holder's machine, the surplus copy's too, finds no task, and `place_move` reports that as `no_room`.

**Test.** `test_a_shard_with_two_copies_moves_twice_during_a_save` in `tests/open_bugs/test_open_slow_parts.py`.
