# A small compaction of old followed files was trained on again

A following loop kept samples of its last 32 files and of ever fewer before, so a merge of a few old ones passed for new until its parts were deleted.

**Cause.** The samples were not stored, so each start had to read them again, and they were thinned to keep that short.

**Fix.** Each file's sample is committed with it, and one index has them all. [The journal](../following-files.md#every-file-has-a-sample) has the options.

**Test.** In `tests/cluster/test_data_following.py`.
