# Spark's files with LZ4 fail the step

**Found** at `dd8ab6c7`, by the test pass on connectors.

**How it showed.** A page of over 256 KiB seemed corrupt.

**Cause.** Hadoop writes a large block in several pieces.

**Fix.** Pieces are read until the block is full. That alone was not enough for Spark's own file, which has a size of 0 after them.

**Test.** `test_each_layout_that_writers_have_called_lz4_is_read`, in `tests/cluster/test_awkward_files.py`.

**Cost.** None.
