# A prediction scored one file again and again

Rows of a width that the graph did not state made a file that no task had room for. After all its patience the call raised an error with no cause.

**Cause.** Such a row counted as one value. And each refusal moved the writer to another task, which lacked the batches, so no step ever failed.

**Fix.** The first batch gives the width. A file waits for the room of those before it, and one that is lost ten times in a row ends the call, with the likely cause.

**Test.** In `tests/cluster/test_predict.py`.
