# A changed large initial array is ignored with no warning

**Still open.** (other) A changed `init=` for a variable that exists is unused, as documented, but the warning is missing if the variable began from an array of over 64 KiB, or from a number and the new array is over 16 MiB. Drop the variable, or use `session.write`.

**Found by** the independent test pass on leads, at `dd8ab6c7`.

**Cause.** `unused_initializers` in `plans/compiles.rs` cannot compare an array with a first value that is in the store, and never sees an array of over 16 MiB.

**Partly fixed.** On a cluster, a large array for a variable that began at random is now warned of, which is the case of pretrained values. `tests/cluster/test_unused_initializers.py` shows it. We also tried to warn of a random initializer after a stored array, but a grown table's declaration looks the same, and each was warned of wrongly. The rest needs a digest of the array in the protocol, the log and the store.

**Test.** `tests/open_bugs/test_unused_arrays.py`.
