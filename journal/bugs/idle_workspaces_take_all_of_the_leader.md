# Idle workspaces take all of the leader

**Found by** the independent test pass on stress, at `dd8ab6c7`.

**How it showed.** Beside 24 idle workspaces of 4,160 shards, a trivial step took a second where it had taken 5 ms.

**Cause.** Every tick went through every shard of every workspace.

**Fix.** An idle workspace naps (`workspace/naps`). All of them together get a fixed share of the leader's time, and a call, work on its shards, a join or a drain wakes one at once. See [the leader's time](../the-leaders-time.md).

**Cost.** An idle workspace notices what only the clock shows, such as the end of a machine's grace, up to 20 µs later for each copy of a shard that is idle in the cluster: 4 s in this case.

**Test.** `idle_workspaces_are_not_gone_through_at_every_tick`.

**Left.** The search for homeless shards and the dashboard's figures still go through every shard, a few times a second. With those 24 workspaces, the three masters together keep a quarter of a core busy.
