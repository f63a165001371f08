# Two cleanings at once fail with a bare 412

**Found by** the test pass on the late fixes, at `e64a14ec`.

**How it showed.** Two `stepwise store clean`s ran on the files of release 0.2, and one failed with the server's status 412.

**Cause.** Each overwrites a file, and then deletes it if it still has those bytes. The other had overwritten it in between.

**Fix.** It begins on that file again, up to five times, and then names the cause.

**Test.** `test_two_cleanings_at_once_both_succeed`, in `tests/cluster/test_store_evidence.py`.
