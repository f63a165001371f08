# Checkpoints that a put-back erased crowd out a loop's final save

**Found by** the independent test pass on the operator's tools, at `dd8ab6c7`.

**How it showed.** A user had 22 of 24 MB in the store. After a put-back the store held under 10 MB of hers, and the final save of her `sw.fit`, which the backup had whole, was retired with no error.

**Cause.** The count summed all the parts that the log lists, even those known to be missing.

**Fix.** Parts that are known to be missing do not count. No end of a loop is let go while any workspace has yet to be compared with a backup.

**Test.** `test_checkpoints_that_a_put_back_erased_take_no_room_from_a_loops_final_save` in `tests/cluster/test_backups_beside_drops.py`.
