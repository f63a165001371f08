# An unknown record of files becomes an empty one

**Found** by the test pass on the fixes of datasets.

**How it showed.** Old files were read again by weights from a file beside a new weight, and by a warm start or a fork of a workspace that had rightly been refused.

**Cause.** The doubt was inferred from provenance, which a copy loses, and only if all the weights were a file's.

**Fix.** It is stored in `NAME/origin`, for any trained weight from a file. So a model with a pretrained table needs one `resume`.

**Test.** `test_weights_whose_record_is_in_doubt_are_refused_until_the_program_speaks`, in `tests/cluster/test_data_records.py`.
