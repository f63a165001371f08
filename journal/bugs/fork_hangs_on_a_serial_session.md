# A forked child hung on its parent's serial session

**How it showed.** In the child, any step of a `sw.serial()` that the parent had made waited for ever. If a step was running as the program forked, so did the `close` at the end of a `with` block.

**Cause.** The child had the interpreter's pool but not its threads, and the session's lock but not the thread that held it.

**Fix.** A child closes its copies of serial sessions, which may hold half a step. Calls raise `InvalidRequest` with the reason, as they do on a cluster's sessions. It can make sessions of its own.

**Test.** `test_a_forked_child_is_refused_its_parents_serial_sessions`, in `tests/client/test_interruptions.py`.

**Cost.** A child can no longer read arrays from such a session, which happened to work if that was idle.
