# A call in a future's callback hung the session

**How it showed.** After a callback that saved, read, waited for a step or called `sys.exit`, no future of that session was ever settled
again.

**Cause.** Callbacks ran on the one thread that settles futures, and a `BaseException` ended that thread.

**Fix.** Callbacks run in order on a thread of their own (`_session/settler.py`), which logs whatever they raise and goes on. `close` waits
for them too.

**Test.** `test_a_callback_may_make_any_call`, in `tests/client/test_interruptions.py`.

**Cost.** Each session has one more thread. A later future may be done before an earlier one's callback has run.
