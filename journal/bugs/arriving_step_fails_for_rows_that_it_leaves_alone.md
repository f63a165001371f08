# A step that is still arriving can fail for rows that it leaves alone

**How it showed.** With real processes, a client sent a feed of 6 MB at 1,200 kbit/s, for a step that looks up one row of a table. The machine with the table's other shard froze, and the step raised `OutcomeUnknown` after 25 s. Nothing is lost.

**Cause.** The ids are in the feeds, and only the leader works out the rows from them. Until it has them, [the step is taken to need all shards of its variables](arriving_step_fails_for_another_steps_shard.md).

**Tried first,** while large feeds still crossed the leader's connection.

Without that assumption, a step that does need the shard [has its error late](arriving_step_outlasts_its_shard.md), which is worse.
A fix was built and taken out again. The leader listed the absent rows, and the client worked out its steps' rows and charged only the steps that touch one. The step above then succeeded, even with that machine flapping.
But a step can need a machine for more than its rows. With the machine killed, these had their errors late, where they otherwise have them after 22 s:

| The step | Its error came after |
|---|---|
| Has no ids for the table, or touches the absent range in another table that is divided alike | 63 s |
| Touches one of 8,000 absent shards, whose list fills a link of 600 kbit/s | 40 s |
| Is the table's first write since it was loaded, or has another variable to create | 49 s |
| Has an operation that is placed on that machine | 51 s |
| Is still arriving when the shard's grace ends, so that it gets `StepsLost` | 58 s |

The first three were mended in turn, and the fix was given up at the last two. The leader could instead be sent a step's ids ahead of its other feeds, and judge it as it does one that has arrived. That was not tried.

**Fix.** That same fix, for a new reason. Feeds of over 64 KiB now [go around the leader](../parcels.md), so no single step is long in arriving. One that is still on the link is behind its session's earlier steps,
as one in the leader's queue is, and the leader judges those by their rows alone. The last two cases are therefore no later than for a queued step. The first three are mended: no ids count as any, tables that are divided alike share their
absent rows, a first write needs them all, and beyond 256 ranges none is listed and the old rule holds. This has not been run on real processes.

**Test.** `an_arriving_step_is_not_stalled_by_a_shard_that_has_none_of_its_rows`, in the coordinator's `tests/stalls/slow_links.rs`, required the leader to name no step, which it cannot know. It now requires the exact rows.
`an_arriving_step_is_stalled_only_if_its_own_rows_are_absent`, in `crates/client/tests/session/slow_links.rs`, has the client's half.
