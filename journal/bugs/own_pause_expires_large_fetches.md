# A program's own pause expires its large fetches

**Found by** the independent test pass on the record of clients, at `dd8ab6c7`.

**How it showed.** A loop that fetched 128 KB a step was stopped for 35 s, with no other fault. When it went on it raised `ResultExpired`. After a pause of 15 s it has every result.

**Cause.** `Coordinator::review_parcels` in `crates/coordinator/src/connections/parcels.rs` hangs up on a client that has been silent for `COLLECTOR_SILENCE` (30 s) with fetches uncollected, which discards them. Their steps committed after the first second. A read is simply made again, but a step cannot be.

**Fix.** The leader does not hang up on a client whose fetches are waiting. A client that has vanished is still found by TCP, within about a minute.

**Test.** `test_a_paused_program_gets_the_fetches_of_a_step_that_committed_meanwhile`, and the coordinator's `a_paused_clients_fetches_are_kept_for_as_long_as_its_connection`.

**Cost.** Agents keep a paused program's fetches for as long as it is paused. They count against its user's limits, and its session launches no step beyond 64 MiB of them.
