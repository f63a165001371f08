# A silent store kills a step that does not need it

**Still open.** (other) While a save waits for a silent store, a step of its session that runs for 25 s is stopped with `OutcomeUnknown`, as is any session's if a drop waits behind that save. Run long steps in a session that does not save, or retry with the same key.

**Found by** the independent test pass on the record of clients, at `dd8ab6c7`.

**How it showed.** The bucket stopped answering. A long step that used no file and no variable was stopped at 25 s, beside its own session's `start_save()`. So was one beside another session's save and drop.

**Likely cause.** `Workspace::work_of` in `crates/coordinator/src/workspace/store_waits.rs` answers `Work::Store` for the whole connection, from 3 s into the save's wait until `STEADY` (10 s) after that save has been answered. `note_store_waits` (`holds_all`) does the same for every session of the workspace while a drop is behind a save. `Account::charges` in `crates/client/src/session/account.rs` charges that unvouched time to `Scope::Session`, so 15 s and 10 s come to more than the 20 s that the step is allowed, and `Session::give_up` drops the link, which stops the step.

**Test.** `test_a_long_step_outlasts_a_save_that_waits_for_a_silent_store` in `tests/open_bugs/test_open_absent_stores.py`.
