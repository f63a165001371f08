# A paused program trains on the wrong rows while its successor repeats a restart

**How it showed.** A program was paused in its second pass, and another was started on its run. The first woke just after the second had
repeated the `restart` between the passes. Both reported success, with 60 of 200 rows trained on three times.

**Cause.** A restart takes effect every time, and the position is [put back](fit_resumed_repeats_whole_passes.md) only when the
unfinished loop is reached. A step does not check that the position is the one that its index stands for.

**Fix.** A step can name keys that rule it out, and the leader refuses it if one comes before it in the history. In a named run a session claims a dataset with such a key
before it moves it, and every step that takes rows names the next claim. So no step takes rows after a move that its session does not know of. Keys follow rollbacks and outlast the log, so
claims do too. A loop that is refused looks at the history: it goes on if the dataset has been put back where it needs it, and otherwise raises `InvalidRequest`.
The graph is unchanged, so runs of release 0.2 still resume.

**Test.** `test_a_paused_program_takes_no_rows_while_its_successor_repeats_a_restart` and the five after it, in `tests/client/fit_recovery/test_fit_twins.py`.

**Cost.** In a named run a restart is two steps of the history, and a session's first may read the history. A step's request has one more field. Of two programs that run at once, either
may be the one that raises, so a paused one that wakes can stop its successor.
