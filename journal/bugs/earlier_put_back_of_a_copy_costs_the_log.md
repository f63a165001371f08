# An earlier release's put-back of a copy costs the log

**Found by** the test pass on the fixes to the store, at `bff728ca`.

**How it showed.** The `put-back` of `dd8ab6c7` brought back a copy that nobody had opened. The stopped masters then gave up their log, and said so in each workspace's loss.

**Cause.** That command leaves the copy's mark out, so its serial number was taken for a sign of an old log.

**Fix.** A manifest that was put back, and that has a copy's count, is a copy's. A copy now has that count under its source's token too.

**Test.** `test_a_copy_that_has_lost_its_mark_costs_no_log`, in `tests/cluster/test_copies_and_leaders.py`.
