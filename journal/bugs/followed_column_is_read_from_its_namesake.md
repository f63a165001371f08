# A followed column was read from another of the same letters

One file had `id` and `ID`, and a later one only `ID`, which was read for `id`.

**Cause.** Spellings were compared only inside a group of files.

**Fix.** The log has each spelling that has been read, with its namesakes in that file.

**Test.** In `tests/cluster/test_data_following.py`.
