# The dashboard lets a revoked user in after an old disk

**Found by** the independent test pass on operating, at `dd8ab6c7`.

**How it showed.** `stepwise status` rightly refused the user. But `/metrics` and `/api/overview` gave him the machines, and the figures of a workspace that had been shared with him.

**Cause.** `Context::check_may_watch` in `crates/coordinator/src/sharing/allowances.rs` guards only a user's own questions. The dashboard's `Monitor` asks as an operator, and filters by the report's `revoked` and `users`, which `Monitor::vitals` in `monitoring/vitals.rs` takes from the log that is still in doubt.

**Fix.** `Context::doubt_of_revocations` is the one source of that doubt. The leader's report carries it, and the dashboard answers every user with 503 while it lasts. The report has one more field.

**Test.** `test_a_master_with_an_old_disk_and_no_store_shows_a_revoked_user_nothing` in `tests/cluster/test_access_and_store_limits.py`.
