# Pending gradients are taken for free memory

**Found by** the independent test pass on stress, at `dd8ab6c7`.

**How it showed.** Two users trained on one task, one with a delay. A third made a table, for which the status showed room. Both jobs then failed, and so did `session.apply_pending`, until a variable was dropped.

**Cause.** `Variable::stored_bytes` (`crates/graph/src/variable.rs`) counts each `NAME/pending_rows_N` as at most 1 MiB a shard, whatever it holds. Only the task measures the truth (`Memory::count` in `crates/worker/src/executor/memory.rs`), and it never tells the leader. So `Context::leaving_room` (`crates/coordinator/src/sharing/tenants/limits.rs`), quotas and `shard_bytes` in the status all miss it, and what is reserved for the plan does not cover it.

**Fix.** [Tasks report what sparse shards store](../one-account-of-a-tasks-memory.md#pending-gradients). Other users' shards leave them their room, and as much again, since each step replaces them.

**Test.** `test_a_new_table_is_not_given_the_memory_of_pending_gradients` in `tests/cluster/test_room_for_steps.py`.

**Cost.** A new report, a new edit in the log from version 12, and a new field of a variable, which the store does not have.
