# A resumed loop leaves out a write that its callback handed on

**Still open.** (wrong answer) If `on_result` has another thread or process write a variable, and the program is killed first, the resumed loop does not call it again and the write is left out in silence. Make such a change in the loop's step, or between two loops under a key.

**Found** at `dd8ab6c7`, by the independent test pass on known bugs and review. The program ended with 10 for 1,010.

**Cause.** Nothing records which callbacks have returned, and a loop resumes after the last batch that committed.

**Ways out, reasoned but not tried, for lack of time.**

- Refuse such a write from any thread while a callback runs. That refuses independent threads at random, and misses a process, or a callback that does not wait.
- On resuming a killed loop, call `on_result` again for its last `in_flight` batches. A write under a key is then made once, but one with no key may be made twice, and results may have expired. This is the likeliest.

**Test.** `tests/client/test_fit_ends.py`.
