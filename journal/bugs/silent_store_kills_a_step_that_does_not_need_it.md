# A silent store kills a step that does not need it

**Found by** the independent test pass on the record of clients, at `dd8ab6c7`.

**How it showed.** The bucket stopped answering. A long step that used no file and no variable was stopped at 25 s, beside its own session's `start_save()`. So was one beside another session's save and drop.

**Cause.** `Workspace::work_of` in `crates/coordinator/src/workspace/store_waits.rs` answers `Work::Store` for the whole connection, from 3 s into the save's wait until `STEADY` (10 s) after that save has been answered. `note_store_waits` (`holds_all`) does the same for every session of the workspace while a drop is behind a save. `Account::charges` in `crates/client/src/session/account.rs` charges that unvouched time to `Scope::Session`, so 15 s and 10 s come to more than the 20 s that the step is allowed, and `Session::give_up` drops the link, which stops the step.

**Fix.** While a session's next call to end is a running step that needs no store, the leader names the calls that do, and vouches for the rest. The client gives up a named call by itself, and keeps its link.

**Test.** `test_a_long_step_outlasts_a_save_that_waits_for_a_silent_store` in `tests/cluster/test_neighbours.py`, and the client's `a_call_that_waits_for_the_store_beside_a_long_step_fails_alone`.

**Cost.** One more field in the answer to a ping, which an older client skips.
