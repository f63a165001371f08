# Checkpoints as layers, and a store that has to prove itself

This overtakes the chains of [checkpoint-writes](checkpoint-writes.md) and
[saving-under-training](saving-under-training.md), and the rule that every shard loads after a rollback.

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
