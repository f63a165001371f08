# A launch leaves the bucket's secret readable by all

**Still open.** (other) A launch keeps its `--store` URL, with any secret key in its query, in `launch.json`, which other accounts can read. Give the key in the `AWS_*` variables, or make the data folder private.

**Found by** the second test pass on the operator's tools, at `18a7ecbb`. A launch of `dd8ab6c7` kept no such record.

**How it showed.** Under a umask of 022, `launch.json` had mode 644 in a folder of mode 755, and held `secret_access_key`. `stepwise up` keeps the same record with mode 600.

**Likely cause.** `Launch::run` calls `settle_launch_store` without `process::keep_files_private`. No fix has been tried.

**Test.** `test_only_its_user_can_read_where_a_launchs_store_is` in `tests/open_bugs/test_open_launch_records.py`.
