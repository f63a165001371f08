# An evaluation accepts a column that means something else

**Found** by the second test pass on the clients. `dd8ab6c7` does it too.

**How it showed.** A model was trained on ids that were integers, and evaluated on files that had them as text. Its AUC was 0.5 in place of 1. `sw.fit` refused the same files.

**Cause.** Only a plan for a pass compared columns with the record, and an evaluation makes none.

**Fix.** It makes the same comparison, with every dataset that the workspace has read, or else with a warm start's source. The first fix refused if any of them differed, and the test pass on the fixes found a right evaluation refused for a second model's dataset. Now the dataset of the same name decides. That costs three small reads for each dataset.

**Test.** `test_nor_in_an_evaluation` in `tests/cluster/test_data_records.py`.
