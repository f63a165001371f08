# A changed large initial array is ignored with no warning

**Still open.** (other) A changed `init=` for a variable that exists is unused, as documented, but the warning is missing if the array is over 16 MiB, or if the variable began from an array of over 64 KiB. Drop the variable, or use `session.write`.

**Found by** the independent test pass on leads, at `dd8ab6c7`.

**Cause.** `unused_initializers` in `plans/compiles.rs` cannot compare an array with a first value that is in the store. The declaration needs a digest of the array, in the log and the store. No fix was tried, for lack of time.

**Test.** `tests/open_bugs/test_unused_arrays.py`.
