# A loop with a callback never resumes on a new log

**Found by** the test pass on the fixes of stores and calls. `675318d1` had caused it.

**How it showed.** A program on `sw.local(store=...)` was stopped in its loop. Every later start raised `ResultExpired` for a batch that had long been reported.

**Cause.** The checkpoint's manifest had the callback's count from before the batches in flight. No later count reached the store, not even the one that lets the loop go on.

**Fix.** A count that follows a saved batch has a manifest written. A loop that raises waits briefly for that, and one that raises `ResultExpired` waits until the store knows so.
The loop's own saves now wait until every batch is reported, so a kill at any moment leaves them nothing to report.

**Test.** The last three of `tests/client/test_fit_resumed_callbacks.py`.

**Cost.** A named run's loop with `on_result` lets its steps in flight end before each save.
After any other save, a loop that stops before it has reported that save's batches raises `ResultExpired` once if the log is lost too. So may one that is killed within a second of reporting them.
