# A renamed dataset forgets its source's files

**How it showed.** If a warm start gives a dataset with `only_new` another name, and its first night names only new files, a later night that names the source's files trains on them again. Keep the dataset's name.

**Found** by the test pass on the fixes of datasets. `dd8ab6c7` does it too.

**Cause.** The records of the source's other datasets are compared only with the first night's files.

**Fix.** The first plan copies those records' files into the dataset's own, as `Status.FOREIGN`. So they go with it through later warm starts. A night that names one is refused until `resume` says whether it was read. The test pass on the fixes then compacted those files, so new files are refused too in a folder that one has left. If `dd8ab6c7` ran the renaming night, it copied no record. That workspace's next night is refused, by its weights' provenance. A later link of a chain has no sign of it, so the changelog gives the step.

**Test.** `test_a_renamed_dataset_knows_its_sources_files_on_a_later_night` in `tests/cluster/test_data_records.py`.
