# Checkpoints as layers, and a store that has to prove itself

This overtakes the chains of [checkpoint-writes](checkpoint-writes.md) and
[saving-under-training](saving-under-training.md), and the rule that every shard loads after a rollback.

> [The true size](the-true-size.md) has later runs, and overtakes this entry's figures for recovery and for the pace of a full save.

## The problem

The main job ran at its true size, 1.2 TB, and never got a checkpoint. One PUT failed after 129 s, and the whole save was
thrown away. A full save would have taken ten minutes with nothing saved meanwhile, every 17th save was full, and one
lost shard made all 80 load. Two more faults lost acknowledged saves outright. A dropped mount left an empty folder that
took saves, which later ones built on. And one flipped bit in a base part ruined all five kept checkpoints in silence.

## One mechanism: rewriting ranges

A checkpoint holds a variable as layers over its first value. Each save adds a layer with the rows that changed, and also
*rewrites* some ranges, meaning that it holds everything needed for them. An older part is dead once its whole span has
been rewritten. Four features are only different choices of range:

| Feature | What is rewritten |
|---|---|
| Compaction | The ranges rewritten longest ago, in proportion to what changed, and at least 1/128 |
| Repair | The span of a damaged or missing part |
| A full save | Every range, densely, a stage at a time |
| A reshard | Everything at once |

A rewrite is sparse by default: it holds only rows that have ever been written, so the rest stay implicit in the
initializer. That makes an initializer's output part of the format, and `crates/graph/tests/initializers.rs` pins it. A range that
has once been written densely stays dense, because its first value may be gone by then.

The leader knows the ranges' ages and the task knows which rows are written, so the leader sends ranges oldest first and
the task takes as many as its budget allows. No cursor is stored, so nothing goes wrong when shards are cut or moved.

Options that we did not take:

- **Pinning one version for a full save.** It would be ten minutes stale when it ended, later saves could not build on it,
  and it would need a second queue. In stages, every stage is in the log, so a new leader loses at most one. The price is
  that its checkpoint is of the last stage, and not of the moment of the call.
- **Compacting in the store.** Some task would have to read and write what the shards already hold in memory.
- **An index file for each shard**, to keep manifests small. Sweeps, scrubs and the check below would then each need to
  read indexes. Instead the log record has only the new layer, and a manifest stores each layer once.
- **Rewinding a survivor from the store.** After a full save its changed rows are scattered over all its dense parts, so
  it would read everything, or make 300,000 ranged reads. Instead a shard keeps the snapshot of the last save, which it
  already had for the save itself, until that passes an eighth of its size.

## How much to compact

If a share *s* of a shard changes and the same share is rewritten, a restore reads at most twice the shard. But a save is
then 2.03 times its changed rows, with their ids, and the older target for that is 2. At 0.85 *s* a restore read 2.27 times
the shard when 39% changed each time. We rewrite *s* (0.85 + *s*), and `shard/compaction_tests.rs` holds restores under 2.25
times the shard over 600 saves, with one part a save. Larger shards do better, since narrow parts die sooner.

## A store that has to prove itself

The first cluster writes `identity` at the root and logs it. Drivers check it before writing and after anything that
they are about to believe. That alone misses a store put back from a backup, and a machine with a private copy, which both
have the right identity. So before a checkpoint is recorded, the leader lists the workspace's folder and looks for every part,
first value and file of history that it needs. What is missing is written again from the shards or the log. A flipped bit
needs reading, which tasks do in the background and on `scrub()`.

A hung file system cannot be interrupted, so each file operation runs under a watchdog that gives up after 15 s without
progress and leaves the thread behind.

## Saves that outlive things

A task never gives a save up. It reports the store's failure, keeps the piece, and goes on when asked again, as loads
already did. The cut being saved is in the log, so a new leader pins it too and asks again under the same folder. Only the caller
is given up on, with `SaveUnfinished`. A checkpoint that no client was told of is *interim*: the next one replaces it, so it
pushes no acknowledged checkpoint out.

With thousands of requests in a save, 1% that hang for 40 s would hold up every save. A request that takes three times the
usual is sent again, and the first answer counts. Each task also keeps only as many large writes in flight as end within 2 s.
With six of 32 MB from each of 80 tasks, 15 GB had been in flight at once.

## On real machines

We asked for 68 machines, for half the true size, and could have 24. Each row is one run of `scripts/measure_large_saves.py`,
with shards of 15 GB, a save every 30 s, the store on the same machines, and 1% of its requests failing or hanging for 40 s.

| | 5 shards, 24 towers, 11 machines | 16 shards, 80 towers, 24 machines |
|---|---|---|
| Saves slow down when steps suffer | No | Yes |
| Steps a minute with saves; without | 4,280; 3,800 | 4,485 and 5,500; 5,200 and 3,990 |
| First checkpoint; longest gap | 10.5 s; 34 s | 12.3 s; 38 s |
| The full save | 80 GB in 196 s | 336 GB in 898 s |
| Steps a minute during it; longest gap | 2,454; 38 s | 4,379; 71 s |
| Failed saves | 0 | 0 |
| Pause after a parameter task is killed | 53 s, through the proxy | 32 s, with no proxy |
| A bare read of 15 GB, from a sample of 4 GB | 33 s | 15.5 s |
| Most that another task read | 0.2 GB | 0.08 GB |
| Steps lost, all reported | 1,882 | 1,894 |
| Serial replay | All 12,979 steps, and 0.7% of the rows | Too long to finish; see below |

The replay of the larger run would take hours. The fetches of its first 5,000 steps were compared, and are equal.

**Recovery misses its target,** at 1.6 and 2.1 times the bare read. We did not profile it. A restore also reads the changes
since each range was last rewritten, and the larger run changed rows five times as fast as the real night does. Its store held
25 GB for each shard, older checkpoints included.

**Giving way costs the full save a lot.** Without it, steps lost 40% for three minutes. With it they lost about 10% for fifteen,
which is no fewer steps in all. The two runs differ in more than that, so this is no fair comparison. We keep it because a
night has a rate to hold. The run showed two faults in it, which were mended afterwards and have not been run on real machines
again. A stage that was sized at one speed and then slowed took 65 s, so a save is now stretched at most sixfold. And the changed
rows alone took most of each stage's 25 s, so stages shrank toward nothing. They now have a least size.

**Two copies.** With two shards of 15 GB in two copies, destroying a home machine paused training for 3.2 s and lost no step,
and the copy was rebuilt in 87 s. That machine also held part of the store, which went on sending writes to it for 76 s. The
save under way waited for 92 s and then finished. It seems that all three tries of a request had gone to the dead machine, so hedging now
goes on for as long as the first try does. A part that a working store cannot give now counts as damaged, too.

**Many saves.** Two shards of 15 GB were saved after every four steps, 500 times on one box. The first 400 on ten machines gave
the same sizes.

| After saves | 100 | 200 | 300 | 400 | 500 |
|---|---|---|---|---|---|
| The last hundred, MB each | 2.7-3.5 | 3.5-4.2 | 4.2-4.8 | 4.8-5.4 | 5.4-5.9 |
| Written in all, MB | 312 | 697 | 1,146 | 1,654 | 2,218 |
| Parts in the store, and their MB | 465, 268 | 595, 436 | 593, 520 | 595, 601 | 593, 673 |
| Files of history | 4 | 8 | 12 | 16 | 4 |
| The manifest, kB | 99 | 123 | 123 | 125 | 124 |

Sizes still grow there because steps keep reaching rows that had never been written. The log grew by about 4.5 kB a save, and is
compacted at 8 MB.
