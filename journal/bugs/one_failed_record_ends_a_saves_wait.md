# One failed record ends a save's wait

**How it showed.** With real processes, a folder store was away for up to 3 ms, about every 10 ms. Eleven of twelve saves raised `SaveUnfinished` within 2.1 s, though the documents give the store 12 s.
All twelve were kept once the store was steady, with no further call. Nothing was lost.

**Cause.** When a write of a manifest or of history failed, the publisher refused everyone who waited for it, and only then tried again. A failed part is tried again while its caller waits.
S3's client hides most such failures by its own retries, and a folder has none. 0.2 does the same.

**Fix.** A failed write refuses a save only once it has waited 12 s for its manifest. Steps, compiles and other calls that wait at the same place are still refused at once.

At first that let a long history which failed soon, and then hung, pass for work a second time, so a save ended after 31 s. A save that has outwaited a failure now gets no more time for any history.
A save also waited for a leader that had just found its store taken over, and would write no more. That one is refused at once again.

**Test.** `a_save_waits_for_a_store_that_is_away_for_a_moment` and `but_not_beyond_its_patience`, in the coordinator's `tests/checkpoints.rs`.
`or_if_its_long_history_fails_soon_and_then_hangs` is in `tests/long_turns.rs`, and `a_save_does_not_wait_for_a_store_that_its_manifest_finds_taken_over` in `tests/fence.rs`.

**Cost.** If the store takes a save's parts and refuses its manifest, the error comes about 12 s later. If the next try hangs, it comes as it does for any manifest that hangs.
A save that meets a failure and then needs more than 24 s for its history still ends unconfirmed, as it did before.
