# Every night starts later than the last

**Found** at `dd8ab6c7`, by the test pass on stress.

**How it showed.** After 80,000 files, `fit` took 85 s to begin.

**Cause.** The ledger had a variable for each 46 files, each was read under its own snapshot, and a snapshot is charged for every shard.

**Fix.** Pages double in size up to 1 MiB, and share one snapshot. The same case took 9 s on a busy machine.

**Test.** `test_the_record_of_many_files_takes_few_variables`, in `tests/cluster/test_data_records.py`.

**Cost.** The ledger has format 3. Formats 1 and 2 open (`test_the_records_of_release_0_3_open`).
