# An abandoned loop makes a later `fit` need the store

**Found by** the independent test pass on known bugs and review, at `dd8ab6c7`.

**How it showed.** A program in an unnamed run was killed in its loop, and the workspace was saved. Another called `sw.fit(..., save_every=None, final_save=False)`, and the store went away in its middle. All 100 batches committed, and `fit` then raised.

**Cause.** Nothing takes an abandoned loop off the leader's record (`ledger::loops` in `crates/coordinator`) before 1,000 saves or 64 later loops. The end of another loop counts as a write beside it, which is not confirmed until a manifest has it.

**Fix.** A save marks a loop as abandoned if its run has no name and no session, so that no program can resume it. No write waits for the store on its account after that save's manifest.
Its program may only have been cut off. So the loop also counts as forgotten, and if it goes on it raises for any loss that is not exact.

A named run's loop can be resumed, and must then be told of a hidden write. There the wait is [the price of a right answer](first_write_after_a_save_needs_the_store.md), until the loop is finished or its run is ended.

**Test.** `test_a_loop_that_saves_nothing_ends_without_the_store_after_an_abandoned_one` in `tests/cluster/test_neighbours.py`, and the coordinator's `a_save_ends_the_record_for_a_loop_only_if_no_program_can_resume_it`.

**Cost.** One more kind of record, from log version 12. An unnamed loop that is cut off during another session's save cannot later go on by itself from a loss that is not exact.
