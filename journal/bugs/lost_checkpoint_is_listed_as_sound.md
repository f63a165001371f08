# A checkpoint that went with the store is listed like any other

**Found by** the independent test passes, as a lead, at `dd8ab6c7`.

**How it showed.** After a put-back, `stepwise checkpoints` showed a name that could not be restored, with no mark.

**Cause.** The leader knew, and did not say.

**Fix.** Its vitals name the damaged checkpoints, and the command marks them.

**Test.** `test_a_checkpoint_that_went_with_the_store_is_listed_as_damaged`, in `tests/cluster/test_after_a_put_back.py`.

**Cost.** A new field in protocol 13.
