# Partitions of versions cannot be read as keys

**Found** by the test pass on the fixes of datasets. It was new at `2bf736ca`.

**How it showed.** `os=8.0` beside `os=9` was refused. So were two partitions' equal files that a cache had linked to one.

**Cause.** Any integer beside any whole float counted as two spellings, and any two links as one file.

**Fix.** Values are text if sibling folders mix the spellings or some have a fraction, unless one id is there both ways. Files that are links in different partitions are both read.

**Test.** `test_but_versions_are_text` and the next, in `tests/cluster/test_data_values.py`.
