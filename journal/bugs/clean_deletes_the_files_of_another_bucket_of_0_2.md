# Cleaning deletes the files of another bucket of 0.2

**Still open.** (lost data) If a store's address is pointed at another bucket while `stepwise store clean` runs, and release 0.2 began both, the other can lose up to 16 files of the same names. Do not move the address during that command.

**Found by** the independent test pass on known bugs and review, at `dd8ab6c7`.

**How it showed.** The store's address came to lead to another bucket that 0.2 had begun, just as `store clean` sent its first deletion. That bucket lost 10 of its 12 files.

**Cause.** 0.2's files have no life in their names, and were deleted with no condition.

**Fix.** Only in part. Each such file's ETag is read, the identity is proved, and the deletion names that ETag. So nothing goes whose bytes differ, and only the 16 deletions that are under way can go astray.
A file with the same name and bytes still goes, and so does any on a server that ignores `If-Match` on DELETE, as the reproduction's does. No request can depend on another object, and
[no other condition tells two such files apart](deletion_lands_in_a_backup.md). Writing the file back would put our bytes in the other bucket if the server had ignored the condition. The only whole fix is never to free that room.

**Test.** `test_cleaning_spares_another_bucket_that_takes_the_stores_address`, in `tests/cluster/test_store_evidence.py`.

**Cost.** Two more requests for each of 0.2's files.
