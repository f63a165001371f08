# A paused program took a batch under an index that its successor had skipped

**How it showed.** A paused program woke after its successor had skipped a batch. It failed with "the dataset has ended", and so did every
later run.

**Cause.** A skip had another key than its batch, so both could move the dataset on for one index, and that index was then counted twice.

**Fix.** The step that moves the dataset past a bad batch has the batch's own key. A second step, which changes nothing, marks it under
`INDEX/skipped`. A session that gets `KeyConflict` asks again with the other of the two works, and so learns which was done. Indices are
counted once, and skips that release 0.2 made are still understood. If a program dies between the two steps, the next one writes the mark.

**Test.** `test_a_paused_program_accepts_the_skip_that_its_successor_made`, in `tests/client/fit_recovery/test_fit_skipped_rows.py`.

**Cost.** Skipping a dataset's batch takes two steps of the history.
