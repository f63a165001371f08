# A repair hides a new variable from the next delta

**Found by** the second test pass on the operator's tools, at `18a7ecbb`. It came with the repair's keeping of its digest, after `dd8ab6c7`.

**How it showed.** A table was made after 'monday' had been exported, and a save then repaired 'monday'. The next delta had the served digest, and only the trained rows of the new table.

**Cause.** The repair had the new table, and took both the name and the digest.

**Fix.** Such a save is recorded as two checkpoints with the same parts. The first has just the old variables, and takes the name and the digest. The second is the caller's.
A digest is inherited only with the very same variables. That alone would have been safe, but would have cost the server a full export.

**Test.** `test_a_repair_that_has_a_new_variable_does_not_hide_it_from_the_next_delta`, in `tests/cluster/test_export_destinations.py`.
