# Small saves fail on a store that only straggles

**Still open.** (other) If some of the store's requests take several seconds, a small save that waits behind another of its workspace can raise `OutcomeUnknown` after 25 s. Make one save at a time, or save again.

**Found by** the independent test pass on known bugs and review, at `dd8ab6c7`.

**How it showed.** The bucket took 0.4 s a request, and 2.5 to 9 s more for one in 17. Sessions sent bursts of steps and saves. Some saves said that the store "made no headway for 25s", though it had answered over 80 of their workspace's requests in that time. With one save at a time, none of 137 failed.

**Likely cause.** `progress_age` and `charge_store_waits` in `crates/coordinator/src/workspace/store_waits.rs` credit a workspace of under `BULK_BYTES` with no progress, and charge its whole wait, even that behind earlier saves. `Session::tick` in `crates/client/src/session/mod.rs` then gives up.

**Test.** `test_small_saves_queue_behind_others_whose_requests_straggle` in `tests/open_bugs/test_open_slow_parts.py`.
