# New files with the old footers passed a resumed loop and a plain step

**How it showed.** With `compare_times=False` and one run name, files were overwritten by others with the same footers, and `fit` reported
success without training. Steps that were run without `fit` began such files in the middle.

**Cause.** Only a loop with no batch in the history compared [the sample](second_night_skips_rows_of_look_alike_files.md).

**Fix.** A resumed loop compares it too, and raises `KeyConflict`. `compile` compares it for a step that reads a dataset, and `run` and
`submit` then raise `StepFailed` until the dataset is restarted. The graph is unchanged, so runs of release 0.2 still resume.

**Test.** `test_files_that_were_overwritten_with_the_same_footers_are_not_taken_for_done` and
`test_a_plain_step_refuses_new_files_with_the_footers_of_unfinished_ones`, in `tests/client/fit_recovery/test_fit_lookalikes.py`.

**Cost.** Compiling a step that reads a dataset makes one small read, which waits for the session's earlier steps.

**Since.** [A ledger of files](../files-from-night-to-night.md) has replaced the sample, the hashes and the marks.
