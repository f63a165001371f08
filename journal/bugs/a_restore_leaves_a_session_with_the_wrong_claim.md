# A restore left a session going by the wrong claim on its dataset

**How it showed.** The only session of a named run restored an early checkpoint, trained, and restored a later one. Its steps and `sw.fit` then raised that another session had taken over the dataset.
And after a rollback had undone a session's claim, its plain steps took rows although another session had since restarted the dataset.

**Cause.** A session remembers the [claim](paused_twin_trains_on_rows_of_a_replayed_restart.md) that its steps go by. Only `sw.fit` held that against the history after a rollback, and it took any
claim that came back for a new one.

**Fix.** A session that accepts a loss goes by the last claim that stands, unless that is newer than all it has gone by. After its own restore it does so in any case.

**Test.** `test_claims_that_a_restore_brings_back_do_not_stop_a_runs_only_session` and the one after it, in `tests/client/fit_recovery/test_fit_twins.py`.

**Cost.** In a named run that has used `sw.fit` on a dataset or restarted one, `acknowledge` and `restore` also read the history.
