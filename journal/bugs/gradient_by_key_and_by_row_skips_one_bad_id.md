# The gradient of a table that is looked up both by key and by row skips one bad id

**How it showed.** A step fetched only the gradient of `table(keys).sum() + table.weight[ids].sum()`, and one of `ids` was the number that a free way of `NAME/keys` holds. It was left out, where any other id out of range fails the step.

**Cause.** The gradient sums the slots and the ids as one list, in which [`NO_ROW`](../tables-by-key.md) stands for an absent key. The lookup by row refuses it, but such a step does not need that lookup. With `minimize`, the same loss does fail.

**Fix.** Before `autodiff::sparse` joins other ids to slots, it checks that none is `NO_ROW`. A replica's own gradient drops that number only if one of its own lookups is by key.
That changes the work of steps whose gradient goes through a table by key's `weight[ids]`, but no release has had such tables. Gradients that are only by key, and those of ordinary tables, have the same nodes as before.

**Tests.** `test_so_does_a_gradient_of_both_whose_lookups_do_not_run` and `test_so_does_such_a_gradient_in_replicas`, in `tests/cluster/test_slots.py`.
