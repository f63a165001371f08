# The export of another model leaves the old one

**Found by** the independent test pass on the store, at `dd8ab6c7`.

**How it showed.** A script was run again with a corrected small layer. Its export succeeded, and the destination kept the old layer.

**Cause.** The digest left out initializers, and every store counts its folders and ids from 1.

**Fix.** The digest has a second half, of each variable's name, initializer and number of parts. It does not have the store's id, since a delta must still apply after `store copy`.

**Test.** `test_models_that_differ_only_in_first_values_are_told_apart`, in `tests/cluster/test_export_destinations.py`.

**Cost.** The format stays 1. An export of `dd8ab6c7` takes new deltas by the first half and its id, but only from this release's `apply`. To repeat such an export is refused.
