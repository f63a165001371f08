# A cancelled step gets `Unavailable` while later steps commit

**Found by** the independent test pass on the record of clients, at `dd8ab6c7`.

**How it showed.** A program cancelled the first of four steps, and lost the answer. The step raised "the step failed, and later ones have gone ahead of it". The other three committed, where `Unavailable` promises that they fail with it.

**Cause.** `Steps::cancel` in `crates/coordinator/src/steps/cancel.rs` leaves no trace of the cancel in the ledger. When the client sends the step again, `Steps::check_turn` in `steps/admission.rs` finds that later calls have passed it, and answers `Unavailable` before the cancel that follows is read. `Calls::finish` in `crates/client/src/session/calls.rs` takes that for a broken streak.

**Fix.** The log keeps a workspace's last 1,024 cancelled keys, each until a program asks for it anew. The cancelled call gets `Cancelled` again, and another session's call that is sent again gets `Unavailable`.

**Test.** `test_a_step_whose_cancel_went_unanswered_is_not_called_unavailable` in `tests/cluster/test_lost_answers.py`.

**Cost.** A record for each cancel, from log version 12.
