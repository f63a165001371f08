# The alerts stayed quiet while work was lost

**How it showed.** The status and the metrics said that all was well while tasks could write no part, after steps had gone with the masters' log, and
when a workspace could not be recovered.

**Cause.** Only the leader's own calls counted towards a failing store. The alert for lost steps went by a count that leaves out those that nobody can
list. Nothing showed `Ledger::damaged`.

**Fix.** A save that the store is failing counts. The alert goes by rollbacks. Workspaces that cannot be recovered are in `stepwise status` and
`stepwise workspaces`, make `stepwise checkpoints` fail, and have a metric and an alert.

**Test.** `tests/monitoring/test_bad_news.py`, and the last case in `tests/monitoring/alerts_test.yml`.
