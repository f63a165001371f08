# A checkpoint is evaluated by the live record of columns

**Found by** the test pass on the fixes of graphs and datasets, as a lead.

**How it showed.** A workspace kept a model of integer ids, and was then emptied and trained on text. `sw.evaluate(checkpoint=)` scored the old model on text with no error.

**Cause.** It compared the columns with the workspace's present record.

**Fix.** It compares them in whichever workspace has the weights, which for a checkpoint is the fork.

**Test.** `test_a_checkpoint_is_evaluated_by_its_own_record_of_columns` in `tests/cluster/test_data_records.py`.
