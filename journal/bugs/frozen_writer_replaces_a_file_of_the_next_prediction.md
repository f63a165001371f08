# A frozen writer put its file among the next prediction's

A task checked the folder's marker, froze, and wrote once the folder had been emptied and filled from other weights.

**Cause.** Nothing tied the write to the check.

**Fix.** The file is made from a draft that is in the folder before the check, and so goes with the folder. [The journal](../predictions.md#a-writer-that-wakes) has the options.

**Test.** In `tests/cluster/test_predict.py`.
