# A paused program trains on the wrong rows while its successor repeats a restart

**How it showed.** A program was paused in its second pass, and another was started on its run. The first woke just after the second had
repeated the `restart` between the passes. Both reported success, with 60 of 200 rows trained on three times.

**Cause.** A restart takes effect every time, and the position is [put back](bug-fit_resumed_repeats_whole_passes.md) only when the
unfinished loop is reached. A step does not check that the position is the one that its index stands for.

**Still open.** No fix has been tried. That check would change the graph, so that runs of release 0.2 could not resume. The alternative is
for the leader to end a run's older sessions when a newer one moves a dataset.

**Test.** `test_a_paused_program_takes_no_rows_while_its_successor_repeats_a_restart`, in `tests/client/test_fit_recovery.py`.
