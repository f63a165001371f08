# The ready file appears too soon

**How it showed.** Found by the independent test pass on operating. A rolling restart saw the file 6 ms after the agent started, and took a shard's last copy. A lead added that it also appeared while a shard's only copy was down.

**Cause.** The agent tried its folder by creating the real file. The leader counted only shards that should have two copies.

**Fix.** The trial has another name, and no machine is ready while a shard waits out a grace.

**Test.** `test_an_agent_that_has_not_joined_never_creates_its_ready_file` in `tests/cluster/test_operating.py`, and `no_machine_is_ready_while_an_only_copy_is_awaited` in the coordinator's `tests/notices.rs`.
