# A launch leaves the bucket's secret readable by all

**Found by** the second test pass on the operator's tools, at `18a7ecbb`. A launch of `dd8ab6c7` kept no such record.

**How it showed.** Under a umask of 022, `launch.json` had mode 644 in a folder of mode 755, and held `secret_access_key`. `stepwise up` keeps the same record with mode 600.

**Cause.** `Launch::run` wrote the record under the user's umask. Its refusals printed the URL whole too.

**Fix.** The record is private, and messages leave out a URL's query.

**Test.** `test_only_its_user_can_read_where_a_launchs_store_is` in `tests/launch/test_records.py`.
