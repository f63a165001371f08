# Cleaning deletes the files of another bucket of 0.2

**Found by** the independent test pass on known bugs and review, at `dd8ab6c7`.

**How it showed.** The store's address came to lead to another bucket that 0.2 had begun, just as `store clean` sent its first deletion. That bucket lost 10 of its 12 files.

**Cause.** 0.2's files have no life in their names, and were deleted with no condition. The first fix named each file's ETag, which does not tell apart two files with the same bytes, and which some servers ignore.

**Fix.** We had thought that no request can depend on another object. A copy does. So each such file is first overwritten by a copy of a scrap with a random name, which fails in any other bucket.
It then has bytes that no other bucket has, and the deletion names their ETag. The command first tries that condition on a scrap. If the server ignores or refuses it, the file is only emptied, and stays under a whiteout.

**Test.** `test_cleaning_spares_another_bucket_that_takes_the_stores_address` moves the address at each request in turn, and `test_cleaning_frees_the_room_of_0_2s_files_on_any_server`. Both are in `tests/cluster/test_store_evidence.py`.
The program that first showed it no longer reaches its case. Its server ignores the condition, so it is sent no deletion of those files.

**Cost.** Five requests for each of 0.2's files. A server with no conditional deletion keeps two empty objects for each.
The condition is tried on the store's own server. So the rule does not cover an address that moves, between a proof and a deletion, to another server which ignores it.
