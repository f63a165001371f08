# The dashboard lets a revoked user in after an old disk

**Still open.** (other) Masters that start on disks from before a revocation, while the store is away, show that user `/metrics` and the dashboard until the store is back. Mount the store before you start them.

**Found by** the independent test pass on operating, at `dd8ab6c7`.

**How it showed.** `stepwise status` rightly refused the user. But `/metrics` and `/api/overview` gave him the machines, and the figures of a workspace that had been shared with him.

**Likely cause.** `Context::check_may_watch` in `crates/coordinator/src/sharing/allowances.rs` guards only a user's own questions. The dashboard's `Monitor` asks as an operator, and filters by the report's `revoked` and `users`, which `Monitor::vitals` in `monitoring/vitals.rs` takes from the log that is still in doubt.

**Test.** `test_a_master_with_an_old_disk_and_no_store_shows_a_revoked_user_nothing` in `tests/open_bugs/test_open_access.py`.
