# A damaged part counts as sound if it was missing first

**Found by** the test pass that checked every promise, at `f19ea620`.

**How it showed.** A missing part was copied back cut short, and a scrub found that. The next save was confirmed on top of it, and could not be loaded. A restore gave up the live shards for it.

**Cause.** A scrub recorded nothing for a part that was listed already, so that stayed "missing". The next listing saw its name, and cleared it.

**Fix.** Damage takes the place of absence in the record, and only a whole read clears it.

**Test.** `a_part_that_was_missing_and_is_found_damaged_is_not_cleared_by_a_listing`, in the coordinator's `tests/backups.rs`.
