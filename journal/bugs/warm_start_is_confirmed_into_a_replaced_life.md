# A warm start is confirmed into a replaced life

**Found by** the independent test pass on the store, at `dd8ab6c7`.

**How it showed.** A compile that began just after a put-back succeeded, and its variable could never be loaded.

**Cause.** For 5 s after a proof, a task wrote to a bucket without looking at `identity`. A save's parts are inspected before it is confirmed, and a first value's were not.

**Fix.** The store's driver proves the identity after each write or link of a first value's part, for imports, forks, uploads and arrays alike. So such a part was written before the put-back took hold, and a store that is put back onto itself has it. An older backup erases it as it does any earlier first value. Holding the answer for an inspection was weighed, but the variable exists by then, and a compile that is sent again cannot tell it from one that only the shards still hold.

**Test.** `test_a_warm_start_that_lands_in_the_replaced_life_is_made_again`, in `tests/cluster/test_after_a_put_back.py`.

**Cost.** One small read for each part of a first value.
