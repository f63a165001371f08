# A limit on file size stops an agent with no reason

**How it showed.** Found by the independent test pass on known bugs and review. Under `ulimit -f` of 1 TiB no cluster started, and the error was empty.

**Cause.** The machine's sparse shared memory was larger, so the kernel sent SIGXFSZ.

**Fix.** Each process's region shrinks to fit, down to 4 GiB. Below that the error names the limit.

**Test.** `test_a_cluster_fits_itself_to_ulimit_or_names_the_limit` in `tests/cluster/test_operating.py`.
