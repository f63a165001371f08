# Saving at the true size: giving way, recovery, and writes with no room

This follows [checkpoints as layers](checkpoints-as-layers.md), which had run at a fifth of the main job's 1.2 TB.

## The true size

It ran once: 80 shards of 15 GB on machines of 5 cores and 20 GiB, 400 towers on 50 machines of 2 cores, and three masters.
SeaweedFS kept its data on the shards' machines, at a lower priority. A proxy failed 1% of its requests or held them for 40 s, throughout.

| | Measured |
|---|---|
| The first step | 16 s after the client started |
| The first checkpoint, asked for 5 s after the first step | 7.9 s after that step, of 1.25 GB |
| Steps a minute with a save every 30 s, over 12 s and over 60 s | 1,260 and 1,252 |
| The same with no saves, over the 20 s between those | 1,272 |
| An ordinary save, and the longest gap between two | 5.4 and 5.8 GB, in 11 and 9 s; 28 s |
| The full save's first four stages, with their changed rows | 26, 46, 97 and 162 GB, in 81 s with the ordinary saves between them |
| Steps a minute in its first 45 s; over all 92 s, by the leader's log | 1,162; 1,160 |
| The longest gap between ordinary checkpoints meanwhile | 41 s |
| Failed saves | 0 |

**The run was cut short.** The machines took six and a half minutes to start and be loaded, where we had planned on three and a half, and we could keep them for only ten.
So the full save wrote about a quarter of the 1.2 TB. At its last stage's pace it would have ended after about five minutes in all. No task was killed, and no record was made to
replay. Those three have been shown only by the rehearsal below. The script writes its record last, and should have been able to write it when asked.

During the full save, the leader twice took a machine that answered 16 to 23 ms late for a straggler and began a new epoch. No step was lost, and the save went on.

The serial interpreter runs this job's steps in 0.13 to 0.23 s on a busy box, so a few minutes of training take a quarter of an hour to replay.

## The rehearsal

It had 4 shards of 15 GB on machines of 5 cores, and 16 towers on two machines of 2 cores. SeaweedFS ran on the same six machines, behind a
proxy that failed 1% of requests or held them for 40 s. So few towers take 8,700 steps a minute, and each shard changes about five times as fast
as in the real night. Every figure is from one run of `scripts/measure_large_saves.py`.

### A full save that crawled

The first full save gained 2.3 GB of 60 in a minute, and would have needed about 25 minutes. Steps took 1.28 times as long as with no save,
and a save gives way above 1.25. So it sank to its least rate of 24 MB/s. But steps were hardly quicker there. Much of a save's cost is in
keeping old rows for its pin, and that does not fall with the rate. Stages are sized by how long the last took, so they shrank to their least too, and
the rule that a save is stretched at most sixfold never applied. That rule was our earlier cure, and it was the wrong one.

A task now also remembers how steps go at the least rate, and gives way only while they are 15% slower than that.

| | Before | After |
|---|---|---|
| The full save | Stopped after 2 minutes; about 25 by its pace | 71 GB in 408 s |
| Steps a minute during it, and with no save | 7,500 and 9,600 | 6,000 and 8,700 |
| The longest gap between ordinary checkpoints | 30 s | 49 s |

With no steps at all, the store took 60 GB in about 90 s. Steps lose 31% for seven minutes, where they would have lost 22% for twenty-five. The
earlier run of 16 shards needed 15 minutes, but it had other machines, so it is no fair comparison.

### Recovery

The earlier runs took 1.6 and 2.1 times a bare read of one shard. We changed three things at once, from reading the code: four threads
receive parts where one did, a large shard reads up to 32 parts ahead where it read 6, and its initializer fills it with several threads.

| After a parameter task was killed | Pause | Read | A bare read of 15 GB | Ratio |
|---|---|---|---|---|
| No steps since the full save | 21.7 s | 15.0 GB | 19.2 s, from a sample of 4 GB | 1.13 |
| Under training, just after the full save | 22.8 s | 19.4 GB | 13.0 s, over all 15 GB | **1.75** |

The store's speed differed by half between the two, so the ratios are rough. The load went through the proxy, and the bare read did not.
The first part was on its way within a second of the kill, and training went on as the last was laid down. In between, the task took about
one core of five, and the store's gateway, the proxy and the network took three. So what is left is bytes. A full save of seven minutes has seven minutes of changes on top of its
first ranges, and those were 4.4 GB here. The other three tasks read 1 MB or less, and all 2,825 lost steps were reported. The serial replay
of all 47,132 steps gave the same fetches, and the same values in a sample of one row in 1,875.

## Copies and scrubs give way

Only saves did. A requested scrub read four parts at once on every machine, and a new copy asked for piece after piece. Both now pass through one
queue in the task (`node/throttle.rs`), under the same rule as saves. Only a copy's first pass does. The leader stops steps for the last pass
once passes no longer shrink, so slowing the later ones could turn into a long pause.

We first had a copy rest for 2.5 s in every 15, to measure steps without it, since a failover may itself slow them. Comparing with the least rate
does the same job, and replaced it.

**We could not make an unthrottled copy hurt steps.** It has one piece of 2 MB in flight, and the links had room or shared it fairly.

| One copy rebuilt under training | Before: seconds, and steps a minute during it over before it | After |
|---|---|---|
| 2 GB, real machines at 1 Gbit/s | 22 s, 0.99 | 26 s, 0.97 |
| 1 GB, the same with one machine at 450 Mbit/s, which was the source only in the second run, by its speed | 16 s, 1.11 | 38 s, 1.04 |
| 1.5 GB, a busy box with simulated links of 1 Gbit/s | 33, 21 and 26 s; 0.93, 0.97 and 1.03 | 25, 25 and 92 s; 0.98, 0.90 and 1.53 |

The last of those runs met a load average of 600. So these show only that the throttle does little harm. That it acts is shown by a model in its
tests, where a copy that would cost steps 80% of their rate costs 23%.

## A write with no room

`session.write` held a shard's new rows beside its old ones. A machine of 20 GiB with 15 GB of shards has no room for 7.5 GB more.

| Design | Against it |
|---|---|
| Commit first, and have shards load the upload afterwards | A store that fails after the commit loses a committed step |
| Write in place, and undo from a checkpoint | A failed write would roll back other sessions' steps |
| Spill to the local disk | It needs a disk, and is slow |

We built only the last. The new rows go to a mapped file, and the write swaps them with the shard's memory. The file is then the old version, for
an abort, a save or an earlier step, through the code that any assignment uses. A write of some rows copies the whole shard to a second file first.
Keeping only its rows would have needed 8 bytes of memory for each, and a snapshot would have copied them all back into memory.

On such a machine, writing 7.5 GB took 125 s from the client's first byte, and the task's own memory never passed 15.06 GB. The task then did nothing else while it swapped, and
[now swaps in slices](a-second-attack.md#a-spilled-write-in-slices). A write
of 4.9 GB of rows was still under way when we stopped it at 75 s, so that case has been finished only at 0.5 GB, in the tests.

## The leader's cost of a save

We made 640 shards write three parts each at every save, on one box with the store in memory.

| Parts in the store | 38,000 | 77,000 | 154,000 | 230,000 |
|---|---|---|---|---|
| The leader's thread for each save, before, over the last 20 | 79 ms | 203 ms | 504 ms | 853 ms |
| The manifest | 3.1 MB | 6.2 MB | 12.5 MB | 18.7 MB |

The true size should settle at about 85,000 parts. We guessed that most of that time went to the sweep, which builds the set of all that five checkpoints need.
It now waits 2 s for each thousand parts, so its share of the leader's time is fixed, and garbage stays for three minutes at that size. But the new limit on a
user's bytes in the store had meanwhile added the same walk, so that now goes through only the newer layers of each checkpoint after the oldest.

| Three runs each, in turn, on a very busy box, at 77,000 parts | The leader's thread, ms a save | Its threads for the store |
|---|---|---|
| Before | 209, 200, 248 | 102, 101, 115 |
| Fewer sweeps, and the limit's walk | 159, 195, 242 | 57, 60, 68 |
| And only the newer layers | 134, 178, 186 | 64, 63, 69 |

That is a quarter less, and it is still in proportion to the size: about 0.6% of the leader's thread at one save each 30 s.

**The check before each checkpoint still lists every part, and a manifest still names them all.** Listing only the new folder and a share of the
others would follow the change. But saves would then be acknowledged for minutes on top of a part that had gone, and we kept the promise instead.

A listing of 85 pages was hedged as one request, so with 0.5% of requests hanging, a third of listings would have begun again. Each page is now hedged
by itself. We found that by arithmetic, and not in a run.

## Older figures from one box

These were in the guide, and were taken before checkpoints were held as layers. They have not been taken again. `stepwise bench checkpoints --shard-mb 15000` gave steps 1.08
times as long as with shards of 50 MB, 2.6% more memory while saving, and increments of 1.07 times their rows. It saved at 72% of the disk's speed, and restored at 95%.
At `4bb9698`, `scripts/measure_checkpoints.py` gave pauses of 37 ms, a peak of 1.53 times the variables' memory, and a cost of 2.8% of the rate.
