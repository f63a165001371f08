# A table that was trained with a delay cannot be forked or grown

**Found by** the independent test pass on the store, at `dd8ab6c7`.

**How it showed.** A table of 64 MB was trained with `delay=2`, on tasks with 220 MB in all, and nothing was pending. A fork needs 64 MB more and a growth 128 MB, yet both were refused.

**Cause.** `_create` in `python/stepwise/_session/forks.py` and `declare_stand_ins` in `growth.py` declare every variable with the role `Unknown`. The source's role, `Sparse`, is taken only in `Job::add` (`crates/coordinator/src/plans/first_values/imports.rs`), after the step has been placed by dense sizes.

**Fix.** A variable that is to be copied from a sparse one is planned at the size of its source's parts (`first_values/occupancy.rs`).

**Test.** `test_a_table_that_was_trained_with_a_delay_can_be_forked_and_grown` in `tests/cluster/test_room_for_steps.py`.
