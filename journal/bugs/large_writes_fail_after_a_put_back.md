# Large writes fail after a put-back

**Found by** the independent test pass on the store, at `dd8ab6c7`.

**How it showed.** Every `session.write` of over 1 MiB raised `Unavailable`, until its tasks had had some chore.

**Cause.** A task learnt the store's life only from chores, and the read of an upload is part of a step.

**Fix.** Each leader tells every agent the identity as it welcomes it, and the agent tells its tasks. Each new life has a new leader.

**Test.** `test_a_large_write_is_read_from_the_new_life`, in `tests/cluster/test_after_a_put_back.py`.

**Cost.** A new field in protocol 13.
