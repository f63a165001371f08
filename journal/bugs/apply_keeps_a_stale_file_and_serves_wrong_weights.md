# A delta keeps a stale file

**Found by** the independent test pass on known bugs and review, at `dd8ab6c7`.

**How it showed.** A base was copied back over a folder that had taken two deltas. The first delta then applied, and left the second's weights.

**Cause.** A file's name hashes only its layout, and `apply` took any file of a new name for the work of an interrupted run.

**Fix.** Before the index becomes the marker, every new file that the base lacks is removed. An index beside a marker has been copied there since, so that counts as a first run too.

**Test.** `test_a_delta_applies_to_a_base_that_was_copied_back_over_later_ones`, in `tests/cluster/test_export_destinations.py`.

**Cost.** None.
