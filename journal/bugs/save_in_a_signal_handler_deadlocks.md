# `save()` in a signal's handler could hang for good

**How it showed.** On a cluster, about one signal in two thousand came while the main thread held a future's lock, and the handler's
`save()` never returned. In `sw.serial()` nearly every one did.

**Cause.** The thread that settles futures waited for that lock, with the save's outcome behind it. The serial session's lock was not
reentrant.

**Fix.** Whoever waits for a call takes its outcome out of turn, once that thread has been stuck on one future for 2 s. That covers every
call, `future.result()` and `close`, and keeps futures ending in order at all other times, which waiting natively would not. The serial
session lets a handler read and save, and refuses its steps and other changes with `InvalidRequest` if it has interrupted another call.

**Test.** `test_a_signals_handler_may_make_calls_while_the_program_holds_a_futures_lock` and
`test_a_signals_handler_may_save_in_the_middle_of_a_serial_step`, in `tests/client/test_interruptions.py`.

**Cost.** Such a handler waits 2 s.
