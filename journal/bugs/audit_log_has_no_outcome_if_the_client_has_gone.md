# The audit log has no outcome for a change whose client has gone

**Found by** the independent test pass on operating, at `dd8ab6c7`.

**How it showed.** A program asked to drop a workspace while the store was away, and was killed. The store came back and the workspace was deleted, under the same leader. The log had only `outcome="asked"`.

**Cause.** `Audit::disconnected` in `crates/master/src/audit.rs` forgets a connection's unanswered calls without logging them.

**Fix.** Each such call is logged as `unknown` when its connection ends. The leader keeps no answer for a client that has gone, so the log cannot say more.

**Test.** `test_the_audit_log_has_the_outcome_of_a_drop_whose_client_has_gone` in `tests/cluster/test_access_and_store_limits.py`.
