# Small fetches expire after a broken connection

**Still open.** (other) After a broken connection, a step with under 64 KiB of fetches can raise `ResultExpired` if they are over about 250 tensors, or if other steps of the workspace have fetched 16 MiB meanwhile. The step has committed. Stack many scalars into one tensor.

**Found by** the independent test pass on the record of clients, at `dd8ab6c7`.

**How it showed.** A loop lost the answer to its last batch, and raised `ResultExpired`. In one case its step fetched 300 scalars, which are 1.2 KB. In the other it fetched one, while another session ran 300 evaluations of 60 KB each.

**Likely cause.** `Steps::commit_step` in `crates/coordinator/src/steps/commits.rs` keeps fetches only if their `weight` is within `KEPT_BYTES_A_STEP`, and `ledger::fetches::weight` adds 256 bytes for each tensor. So 268 scalars are never kept. And `KeptFetches::keep` in `crates/ledger/src/fetches.rs` evicts the workspace's oldest fetches beyond 16 MiB, whether or not their session has had them. The docstring of `ResultExpired` admits the 16 MiB, but the promise makes no such exception.

**Test.** `test_small_fetches_outlast_a_broken_connection` in `tests/open_bugs/test_open_lost_answers.py`.
