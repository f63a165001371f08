# `concurrent.futures.wait` in a signal's handler could hang

**How it showed.** A handler began a save while the program held another future's lock, and waited for it with `concurrent.futures.wait`.
The save was never settled.

**Cause.** Only [a future's own methods](save_in_a_signal_handler_deadlocks.md) took an outcome out of turn.

**Fix.** The thread that settles futures waits 2 s for a future's lock. It then leaves that future to another thread, and goes on.

**Test.** `test_a_signals_handler_may_wait_for_a_save_with_the_standard_library`, in `tests/client/test_interruptions.py`.
