# The check passes a backup without a loop's final save

**Found by** the independent test pass on leads, at `dd8ab6c7`.

**How it showed.** It said that the backup was whole, and the trained model could not be restored.

**Cause.** Only the last save and the named ones were vital, and notes did not change the verdict.

**Fix.** The ends of loops are vital. Any other checkpoint that lacks a part is named, and the backup is then not called whole.

**Test.** `test_a_backup_that_lacks_an_older_checkpoint_is_not_called_whole`, in `tests/cluster/test_store_evidence.py`.

**Cost.** None.
