# A program and its forks hung when they read S3

**How it showed.** A program made a dataset on S3, and forked workers that made their own. The workers and the program then waited for ever.

**Cause.** Requests ran on one runtime for each process, which a fork inherited with its `epoll` descriptor. Each process took the events of the others' sockets.

**Fix.** A fork starts a runtime of its own, and leaves the inherited one untouched.

**Test.** `test_a_program_and_its_forks_read_s3_side_by_side`, in `tests/cluster/test_data.py`.
