# Reads and scores beside training

Three costs followed the workspace and not the call. Each was found by a small program that sets the call beside something that should not
matter to it: idle variables, a trainer, or a silent machine.

## A small read paid for every shard

**Problem.** Eight clients read 8 rows of one table 12,500 times a second, and 576 times beside 160 idle shards, with the processors idle.
A read is a barrier, and every barrier was charged for the whole catalog against its user's allowance of 82,000 units a second. A save
draws on the same allowance, and its session's steps wait behind it, so with 256 readers each save stopped training for 5 s.

| Option | Outcome |
|---|---|
| Charge a read for the shards of its rows | Not built. 64 rows of an 80-shard table touch 45 shards, so that is 1,800 reads a second, and saves queue behind them as before |
| Do not charge a read that pins nothing | **Chosen.** Its work follows its own size, by which the master has paced it already. A read from a snapshot never was charged, and both are bounded by `READS` and `SHARDS_BEING_READ` |
| Charge a pin of some variables for their shards alone | **Chosen** |
| Leave half of the allowance to barriers that change something | **Chosen.** Pins and listings of a whole workspace really are costly. They now stop at half a burst, so no number of them delays a save |

Each read also copied every variable's version into its `Cut`. It now takes only those that it reads.

## A score waited for sixteen writers

**Problem.** A step that writes nothing was launched on the newest versions, so it took 400 ms beside steps of 31 ms. The way to
[go ahead](overtaking.md) of the writers existed, as a remedy after 500 ms.

**Choice.** Going ahead is now the rule, and following is the exception: only a reader with a writer or a barrier of its own session before it
follows. Every confirmed step has committed, so real-time order holds. Three things had been harmless while this was rare.

- A reader that went ahead got a reserved number at *any* write's commit, and pinned its versions from its launch. Now both wait for a write of what it
  reads. A quick score therefore costs the log one entry and the shards no snapshot.
- A score's commit raises the workspace's ticket above all the running writers'. A save would then have pinned two versions of every shard, the
  committed one and that of the last writer in flight, and kept the changed rows twice. One pin now serves if only readers have overtaken.
  My first form of that was wrong: a variable that is made meanwhile begins at the reader's ticket, which that pin does not cover. A scripted test has the case.
- A reader behind a follower would follow too, so a session that always has a score in flight would have stayed slow for ever after one write.
  It now waits once, and then goes ahead.

Making every reader wait for its own session's writers would have let `take_back_readers` go. But the session's later steps wait behind it in
the queue, so a trainer that evaluates between its steps would have emptied its pipeline each time. Not built.

## A read waited until its machine was given up

**Problem.** With two copies, training went on after 0.6 s of a machine's silence, and a read that was under way took 3 s.

| Option | Outcome |
|---|---|
| Ask again when the machine is suspected | Not built. Only machines with steps are pinged, so a workspace that only serves would still wait 3 s |
| After 200 ms, move the read to another copy | Not built. If both copies take longer than that, each answer comes just after its read has moved on, for ever |
| After 200 ms, ask another copy too, and take the first answer | **Chosen.** Every copy has every committed version, and a read names its version, so this needs no verdict on the machine |

A task that owes such an answer is avoided until it gives it, so only the reads that were under way pay the 200 ms. Reads of over 64 KiB can rightly take
long, and are asked again only once their task is suspected.
