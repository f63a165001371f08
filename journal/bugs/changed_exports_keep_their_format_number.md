# Exports changed, and kept their format's number

**Found by** a review of the changes since `dd8ab6c7`.

**How it showed.** The digest had grown to 32 digits, and the index still said format 1. So `dd8ab6c7`'s `apply` refused a new delta for its own export as "from another workspace of that name".
The digest also left out shapes and types, so seeded variables of two shapes had the same.

**Fix.** Exports are in format 2, whose digest covers shapes and types. Format 1 is still read and applied, and takes new deltas. A delta of format 1 leads to an export of format 1.
The store's format 8 has a golden manifest, whose test pins a digest too.

**Test.** `tests/golden/test_exports.py`, and `test_seeded_variables_of_two_shapes_have_two_digests` in `tests/cluster/test_export_destinations.py`.

**Cost.** `dd8ab6c7` refuses every new export, and names its version.
