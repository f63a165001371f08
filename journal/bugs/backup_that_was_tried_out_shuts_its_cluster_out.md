# A backup that was tried out shuts its cluster out

**Found by** the independent test pass on the store, at `dd8ab6c7`.

**How it showed.** Another cluster had once opened the backup. After the put-back the running cluster gave the store up, and did not return even for an untouched backup.

**Cause.** A cluster that was fenced out never looked for a new life.

**Fix.** One that found the stranger's fence on coming to a life, and never held a token there, follows the next life and judges that afresh. Its error says to put back an unopened backup. It still yields to the first, since a trial cannot be told from a cluster that took over while this one was stopped. A cluster that lost the store in a life of its own stays out, or it could take the store from its successor.

**Test.** `test_a_backup_that_was_tried_out_shuts_a_cluster_out_only_until_the_next`, in `tests/cluster/test_after_a_put_back.py`.

**Cost.** A new change in log version 12.
