# Saving at the true size: giving way, recovery, and writes with no room

This follows [checkpoints as layers](checkpoints-as-layers.md), which had run at a fifth of the main job's 1.2 TB.

## The rehearsal

It had 4 shards of 15 GB on machines of 5 cores, and 16 towers on two machines of 2 cores. SeaweedFS ran on the same six machines, behind a
proxy that failed 1% of requests or held them for 40 s. So few towers take 8,700 steps a minute, and each shard changes several times as fast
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
first ranges, and those were 4.4 GB here. The other three tasks read 1 MB or less, and all 2,825 lost steps were reported.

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

On such a machine, writing 7.5 GB took 125 s from the client's first byte, and the task's own memory never passed 15.06 GB. The task does nothing else while it swaps. A write
of 4.9 GB of rows was still under way when we stopped it at 75 s, so that case has been finished only at 0.5 GB, in the tests.

## The leader's cost of a save

We made 640 shards write three parts each at every save, on one box with the store in memory.

| Parts in the store | 38,000 | 77,000 | 154,000 | 230,000 |
|---|---|---|---|---|
| The leader's thread for each save, before | 79 ms | 203 ms | 504 ms | 853 ms |
| The manifest | 3.1 MB | 6.2 MB | 12.5 MB | 18.7 MB |

The true size should settle at about 85,000 parts. Much of that time went to the sweep, which builds the set of all that five checkpoints need. It now waits 2 s for
each thousand parts, so its share of the leader's time is fixed, and garbage stays for three minutes at that size.

**The check before each checkpoint still lists every part, and a manifest still names them all.** Listing only the new folder and a share of the
others would follow the change. But saves would then be acknowledged for minutes on top of a part that had gone, and we kept the promise instead.

A listing of 85 pages was hedged as one request, so with 0.5% of requests hanging, a third of listings would have begun again. Each page is now hedged
by itself. We found that by arithmetic, and not in a run.
