# Reads and scores beside training

Three costs followed the workspace and not the call. Each was found by a small program that sets the call beside something that should not
matter to it: idle variables, a trainer, or a silent machine. Figures are from 10 cores of a busy host, with `3369f216` and the new build in turns.
The old build is the release, and the new one lacks link-time optimization.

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

| Reads a second, from 8 clients that each wait for their answer | No other shard | 160 | 1,600 | 4,000 | A step behind a save, beside 256 readers |
|---|---|---|---|---|---|
| Before, three runs | 7,655, 9,328 and 9,371 | 576 | 61 | 26 | 5.0 s |
| After | 7,710, 7,224 and 10,201 | 8,423, 6,092 and 7,906 | 6,947, 6,293 and 6,496 | 6,063, 8,264 and 8,621 | 20, 15 and 13 ms |

That is short of 10,000. Those clients are bound by their own round trips, on a host that also gave the old build less than its usual 12,500. With 32 the rates were 19,400, 17,400 and 19,600 beside 0, 160 and 4,000 shards, and the leader took about 65 µs for each read (one run).

On a box of 32 cores, with no further change, three runs gave 7,100, 6,700 and 3,100 with no other shard, and 6,500, 6,000 and 4,300 beside 4,000. One client alone takes 0.3 ms a read, of which Python has 0.06. A score beside training took 2.6, 3.5 and 4.1 ms there.

On three cores of a host with a load of over 100, eight clients made 1,400 to 2,700 reads a second, and `3369f216` 3,300 to 3,400. Ours lacked link-time optimization. A read took 160 to 250 µs of the master, 65 to 85 of the agent and 15 to 20 of the task, and 200 of a client that ran alone.
So the rows are a twentieth of the cost, and the rest is a path through three other processes and their threads. Nothing was changed: no one function stands out, and that host could not show a gain of a tenth.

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

| Beside steps of 15 ms, three runs | Median | 99th percentile | A training step |
|---|---|---|---|
| Before | 206, 231 and 213 ms | 291, 318 and 290 | 14.7, 15.9 and 15.3 |
| After | 4.2, 4.3 and 5.6 | 9.9, 10.3 and 13.1 | 15.8, 15.3 and 16.2, beside forty times as many scores |

An idle score took 2.1 to 3.0 ms. Cases that I had not tuned to, one run each, as the median and the 99th percentile: beside steps of 120 ms, 5.9 and 14; with two copies, three
masters and a save each second, 7.3 and 15; a table by key and 16 replicas, 4.3 and 11. In all of these the planner put the score on parameter tasks. One that shares a task with towers
would wait for the instruction in hand, which can take 20 ms. A score is still a step, so it waits for the log and stays in the history.

The simulator passed 6,200 seeds. Of 150, 12 fail if a reader may go ahead of its own session's steps, and 21 if it is not numbered before a write.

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

The longest read was 3.05, 3.06 and 3.04 s before, and 0.55, 0.24 and 0.59 s after, beside pauses in training of 0.55, 0.61 and 0.59 s. I expected 0.25 s every time. The longer ones
end with the pause, probably because the silent machine was a witness, and no answer may tell of a step that its witnesses have not heard of.

## A step that waited behind later ones

The seed 773002982 of `relapses` then failed its bound: a reader that was first in its epoch made no progress for 8 s, twice. I suspected the readers that go ahead, and was wrong.
A task gave its long instructions their turns by the arrival of their launches. This one's came through another machine, 5 ms after those of later steps. Turns within a workspace
now go by ticket. A seed passes after any change of timing, so I switched the new order on only at the moment of that launch, 309 s into the run: the step then committed at 313.8 s, where it had failed at 344.
