# A dataset kept the `g.after` or `sw.when` block that it was first used in

**How it showed.** A dataset was made, or its batch first asked for, under `g.after(update)`. An evaluation that was built outside the block, with no updates, then applied that update in every step.
And `data.restart` applied it too if it was called there, and did nothing under a `sw.when` that was false.

**Cause.** As with [shared constants](read_only_step_applies_an_update_through_a_shared_constant.md): the batch and the update that advances the position are made once and shared, but were made in the caller's blocks.

**Fix.** They, and the steps that move a dataset, are made outside those blocks. Operations that use the batch in the block still wait.

**Test.** `test_a_dataset_takes_nothing_from_the_block_that_it_is_first_used_in`, in `tests/graph/test_shared_constants.py`.
