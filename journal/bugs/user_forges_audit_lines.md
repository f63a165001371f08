# A user could forge lines of the audit log

**How it showed.** The message of a failed `sw.check` could hold a whole line in another user's name. A drop could also be logged under the name from
an `Open` that had been refused.

**Cause.** Fields were logged with their line breaks. The audit log guessed a connection's workspace from its requests.

**Fix.** Every event of a node's log passes through one writer, which escapes control characters. The audit log asks the coordinator which workspace a
connection is bound to.

**Test.** `test_the_message_of_a_failed_step_is_no_line_of_the_log`, in `tests/cluster/test_security.py`, and
`a_drop_is_logged_under_the_sessions_workspace_and_not_one_that_was_refused`, in the master's `audit.rs`. The program that first showed the bug writes
`Open` by hand, and reaches its case only once that has the new field `is_named`. It then finds no forged line and no wrong workspace.
