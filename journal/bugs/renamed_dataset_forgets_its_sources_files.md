# A renamed dataset forgets its source's files

**Still open.** (wrong answer) If a warm start gives a dataset with `only_new` another name, and its first night names only new files, a later night that names the source's files trains on them again. Keep the dataset's name.

**Found** by the test pass on the fixes of datasets. `dd8ab6c7` does it too. No fix has been tried, for lack of time.

**Cause.** The records of the source's other datasets are compared only with the first night's files.

**Test.** `tests/cluster/test_data_records.py`.
