# A save takes in later steps after a short wait

**Found** at `dd8ab6c7`, by the review of the project's own records.

**Cause.** `b48dbb0f` lowered that wait from 10 s, because [small saves crawled on a slow store](small_saves_crawl_on_a_slow_store.md).

**Fix.** Saves share a checkpoint only if the queue would otherwise take 10 s, going by the last save's duration. That is the long wait which `save` has always allowed for.

**Test.** The coordinator's `a_waiting_save_keeps_its_step_unless_the_queue_would_take_ten_seconds`.

**Cost.** A queue of quick saves writes each of them.
