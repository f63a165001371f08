# The leader forgets a loop that is running

**How it showed.** A loop of ten batches returned a total of 10, after another process had added 1,000 and the log had been lost. It should have raised `StepsLost`.

**Cause.** `ledger::loops` records an outside write only while some loop is unended, and a running loop can leave that list in two ways.

- The list has one entry for each prefix. A second session of the run takes the entry over, and removes it when its own, shorter call ends. The first goes on, and announces itself again only after a failure.
- The oldest is forgotten beyond 64. That is safe only while another is left. Once those have all ended, the list is empty.

An exact loss lists the write's key, so the loop raises for that in both cases. The writer's own run hears of any loss.

**Still open.** An entry for each session would mend the first, but the ledger cannot tell a paused session from a dead one, and a dead one's entry would stay for good. The loop could instead
check at recovery that it is still listed, but a manifest can lag behind either its start or its twin's end. Entries should go when their session has ended and their prefix has been finished,
and a 65th running loop should be refused. That needs the ends of sessions in the log.

**Test.** `test_it_raises_for_a_lost_write_whatever_other_loops_have_ended` in `tests/client/test_fit_beside_others.py`, which is expected to fail.
