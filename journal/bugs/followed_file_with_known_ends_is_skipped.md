# A followed file that differed only in its middle was skipped

A new file with the footer and both ends of an expired one was taken for that one, moved.

**Cause.** A large file's digest is not of all its bytes, and its time was not compared.

**Fix.** As with `only_new`, such a file is refused if its time or ETag differs, unless `compare_data=False`.

**Test.** In `tests/cluster/test_data_following.py`.
