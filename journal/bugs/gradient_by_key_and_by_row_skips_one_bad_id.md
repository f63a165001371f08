# The gradient of a table that is looked up both by key and by row skips one bad id

**How it showed.** A step fetched only the gradient of `table(keys).sum() + table.weight[ids].sum()`, and one of `ids` was the number that a free way of `NAME/keys` holds. It was left out, where any other id out of range fails the step.

**Cause.** The gradient sums the slots and the ids as one list, in which [`NO_ROW`](../tables-by-key.md) stands for an absent key. The lookup by row refuses it, but such a step does not need that lookup. With `minimize`, the same loss does fail.

**Still open.** A check of those ids in `autodiff::sparse` would fix it. It would also change the work of every step with such a gradient, so that a resumed loop got `KeyConflict`.

**Test.** `test_so_does_a_gradient_of_both_whose_lookups_do_not_run`, in `tests/cluster/test_slots.py`, is expected to fail.
