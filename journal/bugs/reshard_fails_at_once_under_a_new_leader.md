# A reshard fails at once under a new leader

**Still open.** (other) Just after a change of leader, `reshard` and `restore(shards=...)` can raise `Unavailable` or `OutcomeUnknown` at once, or put all the new shards on one task. Call them again once the status shows every machine.

**Found by** the independent test pass on the record of clients, at `dd8ab6c7`.

**How it showed.** The leader was killed, and every other node was well. A reshard that reached the next leader before the agents did raised "parameter-0 cannot be used, nor any other parameter task" within a second. Steps, saves and moves only pause.

**Likely cause.** `Shards::lay_out_shards` in `crates/coordinator/src/shards/reshard.rs` turns the `Wait::Trouble` of `await_parameter_tasks` into an error on the spot, and does not look at `members.assembled`. `begin_move` in `shards/moves.rs` keeps such early requests.

**Test.** `test_a_reshard_waits_for_the_machines_to_join_a_new_leader` in `tests/open_bugs/test_open_lost_answers.py`.
