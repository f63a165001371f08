# An abandoned loop makes a later `fit` need the store

**Still open.** (other) Once a program has been killed in `sw.fit`, a later `fit` in that workspace needs the store to end, even if it saves nothing. While the store is away it commits every batch, waits out its `patience` and raises `OutcomeUnknown`.

**Found by** the independent test pass on known bugs and review, at `dd8ab6c7`.

**How it showed.** A program in an unnamed run was killed in its loop, and the workspace was saved. Another called `sw.fit(..., save_every=None, final_save=False)`, and the store went away in its middle. All 100 batches committed, and `fit` then raised.

**Likely cause.** Nothing takes an abandoned loop off the leader's record (`ledger::loops` in `crates/coordinator`) before 1,000 saves or 64 later loops. The end of another loop counts as a write beside it, which is not confirmed until a manifest has it.

**Test.** `test_a_loop_that_saves_nothing_ends_without_the_store_after_an_abandoned_one` in `tests/open_bugs/test_open_absent_stores.py`.
