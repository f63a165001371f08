# A followed file was trained on twice through a link

With `latest -> day=1` and `files_expire=True`, each row was trained on under both paths.

**Cause.** Only a whole listing left second paths out, and a file's digest has its path's partitions.

**Fix.** Each file that lands by way of a link is held to the listing's rule, against its own path and against the files with its footer and time.

**Test.** In `tests/cluster/test_data_following.py`.
