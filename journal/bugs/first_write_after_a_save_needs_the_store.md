# The first write after a save needs the store

**Still open.** (other) While the store is away, a write raises `OutcomeUnknown` if it is the first since a save to be made beside an unfinished `sw.fit` of another session, or if only evaluations have followed that save. Make it again once the store is back.

**Found by** a review of the exceptions that `docs/promises.md` lists, at `dd8ab6c7`.

**How it showed.** A workspace was saved in the middle of a loop, and the store went away three steps later. Another session's `write` of one number then failed, though every machine and master was well.

**Cause.** Such a write is not confirmed until a manifest says that there was one. Otherwise masters on old disks could hide it from the next `sw.fit`, which would train on without it. So this is the price of an earlier fix, much as [the first step after a save](training_stops_if_the_store_goes_just_after_a_save.md) is.

**The wait is the price of a right answer.** Take a loop, a save, and a store that goes away. In one history another session's write is confirmed, and in the other there is no write.
Then every node stops, and the masters come back on their disks from before the write, or on none. The store, those disks and the agents are alike in both, so the resumed loop must do the same in both.

| It could | But then |
|---|---|
| Go on | The first history ends with a wrong model, in silence |
| Raise | No loop ever resumes by itself after a stop of the cluster |

So a write can be confirmed only once something that outlasts every node knows of it. Witnesses keep nothing on disk, and that leaves the store. The same holds for the first write after evaluations.
Only a loop that nobody can resume needs no such record, and [it now has none](abandoned_loop_makes_a_later_fit_need_the_store.md).

**Test.** `test_a_write_beside_a_running_loop_is_confirmed_while_the_store_is_away` in `tests/open_bugs/test_open_absent_stores.py`. `test_such_a_write_is_not_confirmed_while_the_store_is_away` in `tests/client/test_fit_after_evaluations.py` pins today's answer after an evaluation.
