# An agent that had been replaced took its name back

**How it showed.** A frozen machine was replaced, and woke. At a later election it reached the new leader first, got the name, and
lacked the shards, so the workspace rolled back.

**Cause.** A second agent was kept out only while the present leader had a connection under that name. So every election, and
every break in that connection, was a race.

**Fix.** The ledger records which life of an agent has each name, and its last eight *namesakes*: those that it replaced, and
those that asked for the name while it went on being heard. A namesake gets the name only once the holder has been away for its
whole `shard-grace`, or for ten seconds if it has no copy of any shard. Any other new agent is a restart, and gets in as soon as
the old connection is gone. To make every new agent wait for the recorded one was rejected, since each restart of a whole cluster
would then take four seconds longer. To refuse a namesake for good was rejected too: if it exits, its supervisor starts a new one
that nobody knows.

**Test.** `crates/coordinator/src/tests/namesakes.rs`, and the runbook's section on a frozen node.

**Cost.** The masters' log has a new field and a new change. An agent that is started more than a second before the one that it
replaces is stopped waits as long.
