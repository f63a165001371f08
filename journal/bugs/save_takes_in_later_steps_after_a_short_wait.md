# A save takes in later steps after a short wait

**Still open.** (other) A save with no name that has waited 2 s behind other saves may hold later steps, with no fault. `checkpoint.step` says which, and a save with `keep=` never does.

**Found** at `dd8ab6c7`, by the review of the project's own records.

**Cause.** `b48dbb0f` lowered that wait from 10 s, because [small saves crawled on a slow store](small_saves_crawl_on_a_slow_store.md).

**A way out, not tried for lack of time.** Share a checkpoint only if the queue would otherwise take 10 s, going by the last save's duration.

**Test.** `crates/coordinator/src/tests/save_places.rs`.
