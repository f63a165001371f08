# A table's pending gradients cross the link again and again, and miss a notice

**Found by** the test pass on the core's last fixes. `dd8ab6c7` has it too.

**How it showed.** A table of 5 MB had a delay of 2, and each batch used all its rows. No step was running. Its 15 MB needed 13 s of a notice of 25 s. By the end 25 MB had crossed, and the four steps were lost, in 2 runs of 2.
With dense gradients of the same size the machine had left after 13 s.

**Cause.** Each pass over a sparse shard sent all of it, even if it had not changed (the worker's `task/stream.rs`). A copy has a first pass and a last one, and at least one more if the first was slow.
A rescue that seems late then sets out again for another task.

**Fix.** The receiver keeps what the last pass brought, and names its version. If that is still the newest, the pass is empty. The backlog counts only what is left to send. The 15 MB then crossed once, in 13 s.
Pending gradients that a step has changed are still sent whole, until the leader holds steps back. A receiver of `dd8ab6c7` names no version, and gets everything each time.

**Test.** `test_pending_gradients_that_do_not_change_cross_once`, in `tests/chaos/test_cut_links.py`, and `a_sparse_shard_is_sent_again_only_if_it_has_changed`, in the worker's `task/resume_tests.rs`.

**Cost.** None.
