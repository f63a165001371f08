# A repair makes the served export refuse its delta

**Found by** the independent test pass on the store, at `dd8ab6c7`.

**How it showed.** A named checkpoint was exported and then repaired. The next delta since that name did not apply.

**Cause.** An export was known by its checkpoint's id and parts, and a repair changes both.

**Fix.** A repair inherits the digest of the checkpoint that it replaces, and `apply` goes by the digest and not the id. A digest of the values would need no record, but every delta would then read its whole base.

**Test.** `test_a_delta_applies_to_the_export_of_a_checkpoint_that_has_been_repaired_since`, in `tests/cluster/test_export_destinations.py`.

**Cost.** Log version 12, and store format 8 for a manifest that has such a repair. Every other object stays at 7, so older masters read it during an upgrade. An export of `dd8ab6c7` is still refused after a repair, and so is any if the repair also took in a new variable that is exported.
