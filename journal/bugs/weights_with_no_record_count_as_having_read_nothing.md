# Weights with no record count as having read nothing

**Found** by the test pass on the fixes of datasets.

**How it showed.** `dd8ab6c7` left a dataset's record behind if a warm start made only the weights. With `only_new`, a warm start from that workspace trained on every old file again.

**Cause.** A source with no dataset was taken to have read no file.

**Fix.** Its record is unknown, as a file's is. A model that was trained on feeds must now say once what it has read.

**Test.** `test_weights_from_a_checkpoint_with_no_record_have_an_unknown_one` in `tests/cluster/test_data_records.py`.
