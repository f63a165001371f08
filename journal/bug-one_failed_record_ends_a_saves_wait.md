# One failed record ends a save's wait

**How it showed.** With real processes, a folder store was away for up to 3 ms, about every 10 ms. Eleven of twelve saves raised `SaveUnfinished` within 2.1 s, though the documents give the store 12 s.
All twelve were kept once the store was steady, with no further call. Nothing was lost.

**Cause.** When a write of a manifest or of history fails, the publisher refuses everyone who waits for it, and only then tries again. A failed part is tried again while its caller waits.
S3's client hides most such failures by its own retries, and a folder has none. 0.2 does the same.

**Still open.** It was found late, and no fix was tried. The callers could wait out their patience, but steps, compiles and other calls wait at the same place, and each would then get its error later when the store is really away.

**Test.** `a_save_waits_for_a_store_that_is_away_for_a_moment`, in the coordinator's `tests/checkpoints.rs`, is expected to fail.
