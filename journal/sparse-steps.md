# A sparse step on only its own shards

**Problem.** A plan sent ids to every shard, even none, and every shard of an updated variable staged a version, even an empty
one. So a step of one row cost 8 times more at 80 shards than at 1, and failed while any shard was away.

**Two things had to change.**

*Versions.* A variable had one version, which every shard had to reach. Now the variable still takes each writer's version, but
a shard that the step left out keeps its own, and the ledger records which (`ShardVersions`). Launches, epochs, reads, saves and
copies name a shard by `Entry::version_of`. The record is tagged with the variable's version, so it lapses by itself when all
shards are written, and the main job carries nothing extra. Two rules follow:

- A variable's first write needs all its shards, because a shard may be loaded only while its variable is unwritten.
- Parts of a cut shard are joined only while their versions are equal. Otherwise a task that had missed the join could not tell
  which version its rows should be at.

We also considered telling the other shards later that the new version equals their old one. A shard that is away is just the one
that cannot be told, so the ledger would have had to remember the same thing.

*Plans.* The leader works out the ids from the feeds (`FedIds`), and then has two choices.

| Design | For | Against |
|---|---|---|
| One plan, whose instructions are skipped at run time | Any set of shards is cheap at once | The launch tree, bundles, fused blocks and the root all assume that every instruction runs |
| **A plan for each set of shards** | No change to the planner or the executor | Sets that never recur are not worth planning |

We built only the second. The planner is shown a variable with just the touched shards, each stretched up to the next, and the
shards are renumbered afterwards. A variant is made when the full plan would wait for a shard that the step does not need, or
for speed when a small step touches one shard or repeats a recent set.

**Figures.** `stepwise bench sparse` reads and updates random rows, one step at a time, in turns on a quiet box of 32 cores. The
means of three turns of 500 steps, in ms, include making the variants:

| Rows | 1 shard | 80 shards |
|---|---|---|
| 1 | 2.71, 2.71, 2.72 | 3.16, 2.85, 2.65 |
| 4 | 2.57, 2.70, 2.62 | 5.32, 5.26, 5.23 |

**What went wrong.** With a plan for each set, the simulator's hot shards were cut 65 times where it requires 150: each plan's
traces saw only its own shards, and few plans ran long enough to be traced twice. So a step whose rows are large enough to make a
shard hot takes a variant only when it needs one.

**Left.** A step of a few random rows among many shards needs only those shards, but while all are up it still pays for all.
Ids that are read from files or computed from variables involve every shard. After a rollback, a shard that the last write before the
checkpoint left out is loaded from the store, where the others are rewound in memory.
