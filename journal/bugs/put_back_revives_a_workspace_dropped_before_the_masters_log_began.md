# A put-back revives a workspace that was dropped before the masters' log began

**Still open.** (other) If the whole cluster has been started on new folders since a workspace was dropped, a later put-back of a backup that has it brings it back, with no report. Drop it again.

**Found by** the independent test pass on the operator's tools, at `dd8ab6c7`.

**How it showed.** The drop outlasted the loss of the log, since the store had its tombstone. The backup was put back afterwards, with every node running.

**Likely cause.** `Recovery::compare` does not read a tombstone that is alone, so it never reaches `past_drops`. No fix has been tried.

**Test.** `test_a_put_back_undoes_no_drop_that_is_older_than_the_log` in `tests/open_bugs/test_operators_tools.py`.
