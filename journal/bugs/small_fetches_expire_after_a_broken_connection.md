# Small fetches expire after a broken connection

**Found by** the independent test pass on the record of clients, at `dd8ab6c7`.

**How it showed.** A loop lost the answer to its last batch, and raised `ResultExpired`. In one case its step fetched 300 scalars, which are 1.2 KB. In the other it fetched one, while another session ran 300 evaluations of 60 KB each.

**Cause.** `Steps::commit_step` in `crates/coordinator/src/steps/commits.rs` keeps fetches only if their `weight` is within `KEPT_BYTES_A_STEP`, and `ledger::fetches::weight` adds 256 bytes for each tensor. So 268 scalars are never kept. And `KeptFetches::keep` in `crates/ledger/src/fetches.rs` evicts the workspace's oldest fetches beyond 16 MiB, whether or not their session has had them. The docstring of `ResultExpired` admits the 16 MiB, but the promise makes no such exception.

**Fix.** Only the values count toward a step's 64 KiB, and kept fetches weigh what they take. A quarter of the room is spared for each session's newest 1.25 MiB, once newer fetches would push those out.

Evicting what has been delivered first was weighed. The leader would have to hear that from a later request, and a neighbour that submits 300 steps at once has said nothing by then. Evicting from the session that keeps most would always pick the one live trainer among many finished sessions.

**Test.** `test_small_fetches_outlast_a_broken_connection` in `tests/cluster/test_lost_answers.py`.

**Cost.** A flag in each commit's record, from log version 12. A session that fills the room alone keeps as much as before, and beside others' newest it keeps at least three quarters of that.
