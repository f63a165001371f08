# Saves that follow the changes, and not the model

Four costs of a save grew with the model or with the number of tasks. This overtakes the 1/128 rule and the manifests of [checkpoints as layers](checkpoints-as-layers.md).
All times here are rough: they come from 8 cores of a box whose other cores and disk were busy.

## One budget for a machine

A task saved at no less than 12 MB/s, and gave way to no less than 24. On 150 machines, 192 tasks with 7.75 MB each so offered 2.3 GB/s to a store that took 0.57, and training fell to 264 steps a minute.
Both floors now belong to the machine. By calculation those 25 machines offer 0.3 GB/s. That run has not been repeated.

| Way to divide it | Verdict |
|---|---|
| A token bucket in the agent | A message for each slice, through the process that steps wait for |
| By the machine's number of tasks | A lone small shard among 32 tasks would take 8 s over 3 MB |
| **The leader puts each shard's share of its machine's bytes in the order** | No new message, and a lone shard has the whole budget. Two workspaces that save at once have a budget each |

**On one box this gains nothing.** The main job's saves lasted about 10 s, where they had lasted 4 to 6, and old rows are kept for as long. These are percentages of 30 s of steps, from
`scripts/measure_checkpoints.py` on 8 cores, at about 1,500 steps a minute. The rate between saves drifts by a tenth, so single figures mean little.

| | In turn, in one cluster | In two other clusters |
|---|---|---|
| A floor for each task | 3.4, 3.8 | |
| One for each machine | 10.5, 5.3, 1.6 | 2.5, 9.3, 10.2; 4.8, 8.1 |

It stays for the sake of real machines, where a save cost 60% while it lasted. What it protects is a machine's link, and a cluster on one host has none. So there each task has a floor of its own again.
These are two saves in each of three turns, on 8 cores of a busy box, with the store in memory:

| On one host | Seconds | Percent of 30 s of steps |
|---|---|---|
| A budget for each machine | 10.2, 9.5; 10.0, 9.2; 9.9, 10.0 | 2.2, 1.5; -2.6, 3.9; 1.3, 4.6 |
| **A floor for each task** | 1.7, 2.7; 2.0, 3.6; 2.0, 3.5 | 1.5, 1.9; 2.2, 4.4; 2.6, 2.9 |

Saves end three to five times sooner. Their cost in steps did not differ by more than the runs do, so the higher costs above may have been the busy disk's.

A profile of two saves of the main job, 3.2 GB in all, had 1.2 core-seconds in the store's threads, of which hashing was 0.08, and 2.6 in `Snapshot::keep`. So the processor time of a save is mostly the
keeping of old rows, and the path of the bytes was left as it is.

## Compaction

The floor of 1/128 was there to bound a checkpoint's layers. Without it, a table of which one part in 100,000 changes would have 100,000 layers.

| Option | Verdict |
|---|---|
| A fixed number of bytes as the floor | 4 MB gives a shard of 15 GB nearly 4,000 layers |
| Each shard merges its own small parts | Layers are shared by a variable's shards and never change, so one live part keeps all the dead ones in the list |
| Merging in powers of two | A bitmap for each level on every shard |
| **Small saves do not compact. Every sixteenth writes all the rows since the last one that did, and replaces their layers** | One more bitmap, and no change to the stored format: the merged layers simply leave the list |

Once the small layers come to 1/256 of the variable, a save merges them and compacts in proportion. A shard that has moved does not know the older changes, and says so by the version in its answer. The layers then stay, and the next save compacts.
A save that compacts does at least 1/512, so that a shard which never changes does not keep old layers alive. It rewrites 1/128 at a time, and draws lots for whether to, since each rewritten range cuts a shard's changes into three parts.

## What reads a checkpoint

`scripts/measure_store.py` has a dense table in 4 shards, and 130 saves of 300 rows each. Old and new took turns at each size, with three runs in each turn. These are seconds.

| | 0.25 GB, old | New | 2.5 GB, old | New |
|---|---|---|---|---|
| Bytes written for each byte changed | 27 | 3.5 | 256 | 7.7, and 10.1 in another run |
| The bare disk: a read, and a write | 0.07, 0.07 | 0.07, 0.06 | 0.53, 0.63 | 0.57, 0.61 |
| Restore | 0.09, 0.10, 0.11 | 0.13, 0.13, 0.13 | 1.75, 1.00, 0.95 | 1.60, 0.93, 0.97 |
| Export to one file | 1.43, 1.41, 1.24 | 0.36, 0.26, 0.34 | 4.69, 5.97, 5.05 | 2.03, 1.71, 1.43 |
| Export to a folder | 1.29, 1.00, 1.10 | 0.56, 0.61, 0.49 | 2.03, 2.39, 2.93 | 2.52, 2.43, 2.30 |
| Delta over the 130 saves | 0.71, 0.76, 0.68 | 0.35, 0.21, 0.25 | 1.94, 2.00, 1.78 | 0.46, 0.27, 0.29 |
| Fork | 0.82, 0.64, 0.54 | 0.44, 0.37, 0.36 | 2.99, 3.21, 3.40 | 3.66, 3.59, 3.73 |

In an earlier, quieter run the old small exports and delta took 0.34 to 0.62 s, so the gains at that size are in doubt. The old large fork took 4.3 to 4.6 s then.

- **The delta** gained only from the compaction. Its own code is as it was.
- **The export to one file** laid each part on the file through the page cache, on one thread. Now it shares the serving export's reader: eight threads each make 16 MiB in memory and write it once, directly.
- **A fork still costs three to four loads.** The guess was that it was bound by making the initializer's rows, twice, under parts that overwrite them. It no longer makes them, and is not measurably quicker.
  It reads, writes and reads again, which is three loads of the disk's time alone. Only linking or copying the parts in the store removes that, and that needs first values that are layers, where today their parts may not overlap.

## A catalog of 12 TB

| What grew with the model | Now |
|---|---|
| Each manifest named every part | Beyond 4,096 parts, lists go into an index, once, and manifests refer to it |
| Each save listed the whole folder | Beyond 32,768 parts it lists its own, and sweeps look for the others. That is a weaker check, and `docs/promises.md` says so |
| Inspections, sweeps and the decoding of manifests hashed or copied every path on the leader's thread | The driver does that on other threads |
| Scrubs and quotas did too | They keep a mark for each part, beside the shared lists |
| Layers were composed through a tree of ranges, once for each shard | One pass over sorted ranges, once for each variable |

The log knows nothing of indexes. Each leader writes its own, so an index is always of the same life as its manifest, and one that is damaged is mended by forgetting it. The price is one large write in each term.
They lie beside the history, whose inspection, sweep, scrub and backup then cover them with no further request. A third of the simulator's seeds write an index at 12 parts, and from there on list no older parts.

A review found that the first form of the shorter listing trusted too much:

| What had gone from the store | What happened | Now |
|---|---|---|
| An index, or a file of history | Sweeps do not look for those. So saves were acknowledged until the next scrub or election, though the store alone could not give the workspace back | Every save lists their folder, which does not grow with the model |
| An older part, under a save that is named or ends a loop | The sweep's repair is a new checkpoint, so the name stayed on a broken one, and the job may have ended by then | Such a save lists everything. That is about once a night, and is compared on the leader's thread |

Listing everything at every save would close the rest, at 750 pages of a bucket's listing each time. No listing protects against a deletion just after it, so the periodic saves keep the shorter one.

`the_longest_turns_with_twelve_terabytes` has 753,600 parts in 1,600 shards. It times the coordinator alone, and not the encoding of its records and messages. The old code was not timed with it.

Its longest turns were 33 to 44 ms in saves and 18 to 21 ms in a scrub. Those of a recovery were 107 to 407 ms, nearly all for recipes, so a turn now stops at 65,536 parts of those. One run since had 48 ms in saves, 30 in the scrub and 73 in the recovery.

## The shorter listing, judged again

A scripted test deleted one old part of 60,000 between two periodic saves. The second was acknowledged, and could not be restored. `1ba85748` would have noticed, and at 750,000 parts the next sweep is 25 minutes away.

Nothing can show that N objects are still there in fewer than N/1,000 requests. So no check is both complete and free of the model's size.

| Option | Verdict |
|---|---|
| Each save lists another slice | At 12 TB that still acknowledges up to 23 bad saves |
| Each save lists everything | A save of one row then costs 750 requests |
| **A save may list 2,000 names for each part that it wrote, beyond 32,768** | Compaction bounds a shard's parts, so a job that changes every shard is checked in full, for two more requests a part at most |

What is left is a tiny save beside a huge table that does not change. `docs/promises.md` says so. The listings go 16 at a time, by prefixes of about 8,000 names, and are compared off the leader's thread, as those of named saves now are.
The tests of `large_catalogs.rs` change every shard, so they now lower that allowance to stay on the shorter path, and a new one has the default.

Three runs of the catalog of 12 TB, in the tests' own build on 4 cores of an overloaded box, had these longest turns: saves 40, 47 and 36 ms; a named save 46, 56 and 42; the scrub 24, 24 and 19;
the recovery 122, 71 and 78; its loads 198, 90 and 79.

## What a save to S3 costs

32 parameter tasks saved to SeaweedFS on the same 4 cores, while they trained.

| Core-seconds a gigabyte | Before | Now |
|---|---|---|
| Reading `/proc/net/tcp`, each second for each write older than 2 s | 2.2 and up | Only after 6 s, and not again once the queue is empty |
| SHA-256 for the signature | 0.6 | None under TLS. That case was not run |
| Keeping old rows | 0.4 | The same |
| All of the tasks' threads for the store | 7.4, 4.0, 5.0 | 1.3, 1.4, in saves of half the size |
| SeaweedFS itself | 11 to 15 | The same |

We guessed that SeaweedFS was compressing the parts, or disliked their size or their signatures. No content type, no size from 1 to 32 MB and no unsigned body changed its cost by more than the runs differ.

On 300 real machines a save of 25.7 GB took 68 s. The store was the bound: machines sent about 9 MB/s while their pace allowed 64, and the save went on for some 20 s after training had ended.
Reading the pace found two faults all the same. A task's least rate halved once the first of its two shards was saved, and a save could be stretched to 48 s. It is now 24.

## The store was not the bound

That reading of the 68 s was wrong. Only 192 shards save at once, and each spread its own bytes over 8 s. The table and its optimizer's state had 1,600 shards, which is 8.3 turns, or 67 s, and four shards a machine at 2 MB/s each.
No test had more than 192 shards on more than one host. An order now says how many turns its slot must serve, by the shard's share of all the bytes, and the task goes that many times as fast.

These are from one parameter machine of 16 tasks and 1.6 GB on two cores of a busy box, with SeaweedFS on two others, at 30 steps a second. The processor time is what a save added to the calm rate, and is rough.

| | Before | Now |
|---|---|---|
| Seconds for a save of 800 shards, one run each | 32.4 | 9.7 |
| Of 32 shards: the first save (0.6 GB) and the second (0.9 GB), in two runs | 9.3, 10.1; 9.9, 14.7 | 9.1, 9.5; 9.2, 14.8 |
| Their core-seconds | 1.7, 2.2; 0.7, 2.9 | 1.1, 2.5; 1.3, 2.6 |

So a save takes 2 to 5% of such a machine's 30 s, and about 60,000 page faults. In a profile, a quarter of it was the kernel getting fresh pages, for parts' buffers, sockets and kept rows. The second save is half as large again as the first, for its compaction.

Three more changes were timed only together, and **gained nothing that this box can show.** They are for the slowest of many machines.

- A task keeps its parts' buffers. Each of a save's 128 fresh huge pages had held its task for about 2 ms, by the profile.
- A part goes to S3 in even bursts. By calculation, 4 MB at once holds a link of 4 Gbit/s for 8 ms.
- Large writes now honour `disable_system_certificates`. Each connection had read them afresh.

## The shorter listing is gone

It could acknowledge a save that could not be restored, where a smaller model's save would have mended the loss. Now every save lists all that it builds on. The price is 750 requests at 12 TB, however little has changed.
A turn of the leader also stops at 16,384 parts of recipes.

## Why that one listing stays

We were asked once more to make it follow the changes, with no guard weakened. For separate objects in a bucket, that cannot be done.

Say that a checkpoint needs N objects, and that the save makes fewer than N/1,000 requests. No answer of S3's tells of more than 1,000 objects, so some needed object is in none of them. Delete that one just before the save.
Every answer is then the same, so the save is acknowledged, and cannot be restored, though the shards still had the rows. `a_tiny_save_of_a_huge_workspace_never_builds_on_a_part_that_has_gone` is that case.
So that test and a bound of 500 names in all cannot both pass. These ways round it were weighed by reasoning, and not built.

| Option | Verdict |
|---|---|
| List the older parts while the new ones are written | As many requests, and it misses a part that goes during the save |
| In a folder, list only the saves whose folders have a new change time | One request a layer, and sound on a local disk. But a file system of several servers can lose files with no such change, and it does nothing for buckets |
| Notifications, inventories or locks on objects | The first two come late, and all need a bucket that is set up for them |
| One object for each save, as a multipart upload from all the shards | N is then a few hundred, so this is the one that would work. It needs a new format, pieces of at least 5 MB, and keeps an object until its last row is dead |

With 753,600 parts, a save that changes all 1,600 shards listed 715,200 of the catalog's names and about 20,000 others, and the leader wrote 0.47 MB for it. Those are the means of ten saves.
The test now allows each save one look at each part that was there before it, and 500 names beyond that.

## The turns at 12 TB, timed again

The benchmark now also takes one part away before a save. That showed what the sound path had hidden: the leader's thread then hashed every path, once to see whether the missing part was still needed and again to see whether the base needed it.
The driver now answers the second question. The first compares spans before paths, since a span lies in the list and a path behind a pointer. A save whose base is sound no longer looks for older checkpoints' damage, and a sweep parses one serial number for each save.
Those four were timed only together.

These are the longest turns in milliseconds, on 3 cores of a box whose others were busy. The builds differ, so only the large gains mean anything, and old and new did not take turns.

| | Before: one run of the tests' build | Now: four runs of the release build |
|---|---|---|
| Saves | 40 | 42, 39, 32, 38 |
| A named save | 30 | 28, 33, 31, 34 |
| A scrub | 15 | 14, 13, 13, 13 |
| A save that finds a part missing | 256 | 82, 68, 89, 90 |
| Saves beside the damaged checkpoint | 111 | 58, 53, 44, 43 |
| A recovery, with that checkpoint | 447 | 44, 41, 73, 63 |
| Its loads | 30 | 25, 23, 29, 24 |

A save still composes all its variables' layers on the leader's thread, so these grow with the catalog. The loss of most of the parts, and the search of a backup for a checkpoint to fall back on, still go through every path there, and were not timed.
