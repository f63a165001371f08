# The loss of a machine among thousands of variables left no leader

**How it showed.** With 18,000 small variables in 60 workspaces, one parameter machine died. When its grace was over the leader stopped for many
seconds and was deposed, and so was each leader after it. The shards never got new homes.

**Cause.** For each variable that needed a home, the leader added up every shard of every workspace twice. It also searched all the moves so far, and
checked every plan again. It did this for all workspaces in one tick.

**Fix.** `cluster/shard_bytes` keeps each task's bytes, and counts again only a workspace that has changed. The cluster is described once for each
workspace, and its plans are checked once. Workspaces take turns (`sharing/upkeep`), so a tick does a bounded amount and its record is proposed.

**Test.** In `crates/coordinator/src/tests/long_turns.rs`, `finding_new_homes_does_not_go_through_all_shards_for_each_variable_or_workspace` counted
65 million for 8,000 shards before. The simulator compares the kept bytes with a fresh count whenever it checks the leader's invariants.
