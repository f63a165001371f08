# A reshard fails at once under a new leader

**Found by** the independent test pass on the record of clients, at `dd8ab6c7`.

**How it showed.** The leader was killed, and every other node was well. A reshard that reached the next leader before the agents did raised "parameter-0 cannot be used, nor any other parameter task" within a second. Steps, saves and moves only pause.

**Cause.** `Shards::lay_out_shards` in `crates/coordinator/src/shards/reshard.rs` turns the `Wait::Trouble` of `await_parameter_tasks` into an error on the spot, and does not look at `members.assembled`. `begin_move` in `shards/moves.rs` keeps such early requests.

**Fix.** No shards are laid out until the machines have assembled. A reshard, a restore onto other shards and a move also wait 12 s for a machine that has just gone. Room is blamed only if it would be lacking with every machine back.

**Test.** `a_change_of_holders_waits_for_machines_that_are_a_moment_late` in the coordinator's `tests/passing_conditions.rs`, and `tests/cluster/test_passing_conditions.py`.

**Cost.** Such a call gets its `Unavailable` after 12 s, where it came at once.
