# "append" refuses an array that is not trainable and has not changed

**Found by** the test pass on the last fixes of the clients.

**Cause.** [Our fix](appended_frozen_array_gets_zeroes.md). It drew new elements with the array's mean and deviation, which integers and infinities lack, and which do not suit a mask.

**Fix.** Only an array of one number gives new elements. Any other must keep its shape.

**Test.** `tests/cluster/test_appended_arrays.py`.
