# A table that was trained with a delay cannot be forked or grown

**Still open.** (other) A fork, `session.grow` or `sw.evaluate(checkpoint=...)` of a table that was trained with a `delay` asks for `1 + delay` times its memory, and raises `PlacementError` without that. Give the tasks that much, or train without the delay.

**Found by** the independent test pass on the store, at `dd8ab6c7`.

**How it showed.** A table of 64 MB was trained with `delay=2`, on tasks with 220 MB in all, and nothing was pending. A fork needs 64 MB more and a growth 128 MB, yet both were refused.

**Likely cause.** `_create` in `python/stepwise/_session/forks.py` and `declare_stand_ins` in `growth.py` declare every variable with the role `Unknown`. The source's role, `Sparse`, is taken only in `Job::add` (`crates/coordinator/src/plans/first_values/imports.rs`), after the step has been placed by dense sizes.

**Test.** `test_a_table_that_was_trained_with_a_delay_can_be_forked_and_grown` in `tests/open_bugs/test_open_plans_that_fit.py`.
