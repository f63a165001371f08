# Pending gradients escape the quota and the task's memory

**Still open.** (other) A table's pending gradients count as at most 1 MiB a shard, so a user who trains with a `delay`, or warm-starts from such a save, can pass their quota and a task's memory, and fail others' steps. On a shared cluster, keep delays short for batches that touch much of a table.

**Found by** the independent test pass on operating, at `dd8ab6c7`.

**How it showed.** A user with a quota of 100 MB trained a table of 8 MB with `delay=16`, saved, and warm-started five trials. Nothing was refused. The task held nearly four times its 256 MiB, and another user's steps failed. Where that limit is the machine's, the kernel would kill the task.

**Likely cause.** `Variable::stored_bytes` in `crates/graph/src/variable.rs` counts a sparse shard as `min(1/16 of it, 1 MiB)`. `Declaration::bytes` gives that to `check_quota`, to `new_variables::fit` and to all placement, while the shard can grow to the table's whole size. Loading one, for a fork, a warm start or a recovery, is checked only against that figure.

**Test.** `test_pending_gradients_count_against_a_quota` in `tests/open_bugs/test_open_room_for_steps.py`.
