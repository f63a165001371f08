# `close()` did not wait for another thread's `step.run`

**How it showed.** The step was stopped, or committed unseen, and its thread got `OutcomeUnknown` on a session that was closed.

**Cause.** `close` waits until no call holds the channel of outcomes, and calls that wait natively did not hold it.

**Fix.** They hold it until their outcome comes. The outcome lets go of it, and not the waiting thread, so a signal's handler can still
close the session.

**Test.** `test_closing_waits_for_a_step_that_another_thread_is_running`, in `tests/client/test_interruptions.py`.
