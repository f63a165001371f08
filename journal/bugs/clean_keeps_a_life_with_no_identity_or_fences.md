# Cleaning keeps a life that had lost its identity and its fences

**Found by** the independent test pass on the fixes of the store.

**How it showed.** A backup was put back over a store that had lost both. `store clean` then left its files for good.

**Cause.** `put-back` knew the lives that it replaced only by those two.

**Fix.** In a store with no identity, it also counts the life of each file that a cluster could have written.

**Test.** `test_cleaning_frees_a_life_that_had_lost_its_identity_and_its_fences`, in `tests/cluster/test_store_evidence.py`.
