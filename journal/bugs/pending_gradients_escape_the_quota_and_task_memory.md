# Pending gradients escape the quota and the task's memory

**Found by** the independent test pass on operating, at `dd8ab6c7`.

**How it showed.** A user with a quota of 100 MB trained a table of 8 MB with `delay=16`, saved, and warm-started five trials. Nothing was refused. The task held nearly four times its 256 MiB, and another user's steps failed. Where that limit is the machine's, the kernel would kill the task.

**Cause.** `Variable::stored_bytes` in `crates/graph/src/variable.rs` counts a sparse shard as `min(1/16 of it, 1 MiB)`. `Declaration::bytes` gives that to `check_quota`, to `new_variables::fit` and to all placement, while the shard can grow to the table's whole size. Loading one, for a fork, a warm start or a recovery, is checked only against that figure.

**Fix.** [Tasks report what sparse shards store](../one-account-of-a-tasks-memory.md#pending-gradients). A copy is charged for its parts, and a step that would add to them past a quota raises `PlacementError`.

**Test.** `test_pending_gradients_stop_at_a_quota_and_can_then_be_applied` and `test_a_copy_of_pending_gradients_counts_against_a_quota_under_any_leader` in `tests/cluster/test_room_for_steps.py`.

**Cost.** A new report, a new edit in the log from version 12, and a new field of a variable, which the store does not have. The steps in flight can pass a quota by their own gradients.
