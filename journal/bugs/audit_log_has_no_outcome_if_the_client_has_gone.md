# The audit log has no outcome for a change whose client has gone

**Still open.** (other) If a client ends while it waits for a change, such as a drop, the audit log says only `asked`, though the change may take effect. Check such a line against `stepwise status`.

**Found by** the independent test pass on operating, at `dd8ab6c7`.

**How it showed.** A program asked to drop a workspace while the store was away, and was killed. The store came back and the workspace was deleted, under the same leader. The log had only `outcome="asked"`.

**Likely cause.** `Audit::disconnected` in `crates/master/src/audit.rs` forgets a connection's unanswered calls without logging them.

**Test.** `test_the_audit_log_has_the_outcome_of_a_drop_whose_client_has_gone` in `tests/open_bugs/test_open_access.py`.
