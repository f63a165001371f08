# A weight that another program brings spoils the record of files

**Still open.** (other) With `only_new`, the next night is refused if a second program, such as a calibration, has brought one more weight from the warm start's checkpoint after training began. Read that weight in the program that trains, or call `data.resume` with `already_read`.

**Found** while [the same in one program](weight_that_only_scoring_uses_spoils_the_record_of_files.md) was fixed. `dd8ab6c7` did not have it, and trained a table that had been set back without the files in between.

**Cause.** The workspace does not record which weights a dataset has trained. So a program that has no training step cannot tell a spare weight from a trained one that was dropped. We chose the refusal over the wrong answer. A fix needs that record, in every checkpoint.

**Test.** `test_and_so_does_one_of_another_program`, in `tests/cluster/test_data_around_compiles.py`.
