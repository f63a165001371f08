# A weight that another program brings spoils the record of files

**Still open.** (other) With `only_new`, the next night is refused if one more weight has come from a checkpoint after training began, either in a second session, as a calibration's may, or from another checkpoint of the model than the one that it started from. Declare such a weight with `trainable=False`, or call `data.resume` with `already_read`.

**Found** while [the same in one program](weight_that_only_scoring_uses_spoils_the_record_of_files.md) was fixed. `dd8ab6c7` did not have it, and trained a table that had been set back without the files in between.

**Cause.** The workspace does not record which weights a dataset has trained. So a session that has no training step cannot tell a spare weight from a trained one that was dropped. Nor does it record which weights a later checkpoint brought, so that one counts even when they have gone. We chose the refusal over the wrong answer. A fix needs that record, in every checkpoint.

**Test.** `test_and_so_does_one_of_another_program`, in `tests/cluster/test_data_around_compiles.py`.
