# Decays that each fit fail for disk when they are submitted together

**Still open.** (other) Five or more compiled steps that each update the whole of a table, which fills over half of its tasks, can raise `StepFailed` for the task's disk if they are in flight together. Wait for each before you submit the next.

**Found by** the independent test pass on arithmetic, at `dd8ab6c7`.

**How it showed.** Eight steps that each decay one table were submitted behind a slow step. Some failed because their files would take "over 4 times the limit". Each runs alone.

**Likely cause.** `Disk::admit` in `crates/worker/src/executor/memory.rs` refuses with a plain error, which `failure_of` does not count as a shortage. So the step is not tried again alone, as one that is refused memory is, although the files are those of earlier steps that are about to commit. Steps in flight are limited only for each plan by itself.

**Test.** `test_decays_that_each_fit_can_be_submitted_together` in `tests/open_bugs/test_open_plans_that_fit.py`.
