# The first write after a save needs the store

**Still open.** (other) While the store is away, a write raises `OutcomeUnknown` if it is the first since a save to be made beside an unfinished `sw.fit` of another session, or if only evaluations have followed that save. Make it again once the store is back.

**Found by** a review of the exceptions that `docs/promises.md` lists, at `dd8ab6c7`.

**How it showed.** A workspace was saved in the middle of a loop, and the store went away three steps later. Another session's `write` of one number then failed, though every machine and master was well.

**Cause.** Such a write is not confirmed until a manifest says that there was one. Otherwise masters on old disks could hide it from the next `sw.fit`, which would train on without it. So this is the price of an earlier fix, much as [the first step after a save](training_stops_if_the_store_goes_just_after_a_save.md) is. No other way to remember the write has been tried.

**Test.** `test_a_write_beside_a_running_loop_is_confirmed_while_the_store_is_away` in `tests/open_bugs/test_open_absent_stores.py`. `test_such_a_write_is_not_confirmed_while_the_store_is_away` in `tests/client/test_fit_after_evaluations.py` pins today's answer after an evaluation.
