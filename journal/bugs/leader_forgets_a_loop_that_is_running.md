# The leader forgets a loop that is running

**How it showed.** A loop of ten batches returned a total of 10, after another process had added 1,000 and the log had been lost. It should have raised `StepsLost`.

**Cause.** `ledger::loops` records an outside write only while some loop is unended, and a running loop can leave that list in two ways.

- The list has one entry for each prefix. A second session of the run takes the entry over, and removes it when its own, shorter call ends. The first goes on, and announces itself again only after a failure.
- The oldest is forgotten beyond 64. That is safe only while another is left. Once those have all ended, the list is empty.

An exact loss lists the write's key, so the loop raises for that in both cases. The writer's own run hears of any loss.

**Fix.** The ledger cannot tell a paused session from a dead one, so it no longer tries. A loop leaves the list without a trace only if its one session ends it, or its run ends. Otherwise its prefix goes into a set of *forgotten* loops,
which every manifest has, and such a loop raises for any loss that is not exact. Writes are still recorded until a manifest says so. The same path clears a loop that has had no batch for 1,000 saves.
A call that finds all its batches standing is exempt, or a program that had once crashed could never again be run from the top after a lost log.

An entry for each session was the first idea, but a dead session's would have stayed for good. Having the loop check that it is still listed fails because a manifest can lag behind either its start or its twin's end.
The price is a needless `StepsLost` after a lost log, for a loop that was resumed after a crash, finished, and then extended under the same name.

**Tests.** `test_it_raises_for_a_lost_write_whatever_other_loops_have_ended` in `tests/client/test_fit_beside_others.py`, and `crates/coordinator/src/tests/loops.rs`.
