# A program's own pause expires its large fetches

**Still open.** (other) A program that is paused for over 30 s gets `ResultExpired` for steps in flight that fetch over 64 KiB, which ends a `sw.fit` that has `on_result`. Those steps have committed. Fetch less, or wait for them before you pause.

**Found by** the independent test pass on the record of clients, at `dd8ab6c7`.

**How it showed.** A loop that fetched 128 KB a step was stopped for 35 s, with no other fault. When it went on it raised `ResultExpired`. After a pause of 15 s it has every result.

**Likely cause.** `Coordinator::review_parcels` in `crates/coordinator/src/connections/parcels.rs` hangs up on a client that has been silent for `COLLECTOR_SILENCE` (30 s) with fetches uncollected, which discards them. Their steps committed after the first second. A read is simply made again, but a step cannot be.

**Test.** `test_a_paused_program_gets_the_fetches_of_a_step_that_committed_meanwhile` in `tests/open_bugs/test_open_lost_answers.py`.
