# An export to a full disk succeeded with a cut file

**How it showed.** `session.export` returned normally when the disk filled, and had replaced the last good file with one that could not be loaded.

**Cause.** NumPy's `tofile` writes through a stream of its own, and ignores an error when it closes that.

**Fix.** Chunks go through Python's own file, which raises. Every other file that the engine writes was read for the same flaw, and each reports a
failed write. Both exports and a local cluster's record did not sync their folder after the rename, and now do.

**Test.** `test_an_export_that_finds_no_room_fails_and_leaves_the_last_one`, in `tests/client/test_files.py`.
