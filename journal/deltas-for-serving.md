# Deltas for serving

**Problem.** A server had to take the whole table each night, as one float32 file. The goal was a delta with exactly the rows that differ between any two kept
checkpoints, whose application gives the full export byte for byte, and whose size and time follow what changed.

## Finding the rows

| Option | Verdict |
|---|---|
| The shards' bitmaps | They remember four saves, are reset by a load, and need a cluster |
| Ship every row of the newer layers, without comparing | Reads nothing of the old checkpoint, but the delta would depend on compaction, and be the whole table after 128 saves |
| Compare the rows of the parts that the two do not share | **Chosen.** One rule covers forwards, backwards and across a restore |

The old values are in large parts, of which a delta needs a few rows. Reading those whole, for their checksums, makes every delta cost the table. So they are read by ranges, unchecked,
and only to compare. Whatever is shipped comes from a part that was checked. Damage that makes a row seem changed is harmless, and `apply` refuses, since the delta has a checksum of the
rows that it replaces.

Damage that makes a row seem the same was first thought too unlikely to matter. It is not: a zeroed block and a row that was reset to zero do it, and the row was left out in silence.
Now a row that seems the same is read again from its whole, checked part. After 128 saves that costs nothing, since all parts are read anyway. After a few it costs the parts that
compaction has touched: the test's delta of 128 rows from a table of 128 MiB reads 10.3 MiB, and its bound rose from 8 MiB to 12. In 16 bits, rows that round to what they were cost their parts too.
The alternative was to list such rows in the delta, for `apply` to check. That leaves a server that uses `read` unguarded, and makes a delta depend on compaction.

## The files

A file's name is a hash of its layout, and its header names no checkpoint. So a delta patches files in place, touches no file whose rows are the same, and makes a new file only where a variable
has come, gone or changed shape. Sending all small variables whole would have been simpler,
but a delta would not then have exactly the rows that differ.

A full export first had no checksums, since `apply` would have had to read the table to renew them, and a flipped bit was served. Now a slice's checksum is the sum of its rows' hashes, each
with its id. A delta has that sum for the rows that it takes out and for those that it puts in, so `apply` renews the checksums by arithmetic. It never hashes the files, so it cannot bless damage.

`--weights-only` first dropped every `NAME/...` where `NAME` was a variable, which lost a user's `user/bias`, and everything beside any `position`. A role in each declaration would be exact, but the
variables of older workspaces have none. So it now drops only the names and shapes that the package makes, and errs towards exporting more.

While a delta is applied, the index is renamed after that delta. That one rename both hides the folder from readers and says which delta may finish the work.

## Times

A dense float32 table of width 32 in 4 shards, in a folder. Each save follows a step with Zipf ids, and about 32,000 rows differ (41,000 after 130 saves). Seconds, in three runs, on a machine shared with
eight other builds (load 55 to 90), so they are rough.

| | 128 MB | 1.28 GB |
|---|---|---|
| Export, float32 | 0.71, 0.29, 0.27 | 2.73, 1.36, 1.13 |
| Export, bfloat16 | 0.70, 0.62, 0.53 | 2.39, 1.14, 0.92 |
| Delta over 10 saves (4.4 MB at both sizes) | 0.65, 0.40, 0.44 | 0.52, 0.16, 0.14 |
| The same from the command line | 0.64, 0.33, 0.52 | 0.54, 0.55, 0.38 |
| Delta over 130 saves (5.6 MB) | 0.87, 0.63, 0.74 | 1.83, 0.86, 0.65 |
| Delta backwards | 0.49, 0.36, 0.49 | 1.08, 0.60, 0.53 |
| Apply | 0.22, 0.18, 0.21 | 0.46, 0.63, 0.38 |
| `load` | 0.35, 0.25, 0.25 | 1.39, 0.95, 0.83 |

The small table has two files, and so two threads, where the large one has eight. The first version took 0.9 and 0.6 s for the large delta, and its profile was mostly the kernel zeroing fresh pages:
ranged reads were joined across gaps of 4 KiB, and whole files were compared at once. Gaps of 512 bytes and blocks of 2 MiB went in together, and were not timed apart. `load` took 4.3 and 5.2 s on one thread.

With checksums, at load 70 and on like tables, three runs took these times. They were not taken in turn with those above, so what the checksums cost by themselves is not known.

| | 128 MiB | 1.25 GiB |
|---|---|---|
| Export, float32 | 0.43, 0.60, 0.27 | 3.93, 1.63, 2.28 |
| Delta over 10 saves | 0.21, 0.24, 0.17 | 0.49, 0.37, 0.62 |
| Apply | 0.23, 0.27, 0.18 | 0.87, 0.76, 1.76 |
| `load` | 0.41, 0.39, 0.21 | 2.32, 2.13, 2.74 |
| `check` | 0.27, 0.27, 0.30 | 0.84, 1.27, 1.36 |

## The time to make a night's delta

At first each save compacted at least 1/128 of a changed shard, so after an hour two checkpoints shared no part. [Compaction then followed the bytes that saves wrote](saves-that-follow-the-changes.md).
That still rewrote the whole table under a job that kept changing the same 20,000 rows.

| Option | Verdict |
|---|---|
| Keep the ids of the rows saved since each named checkpoint, and checksums for blocks of a part | Our first plan. It needs a new format and a new kind of file, and the ids still grow with the number of saves. Not built |
| Compare hashes of blocks | The changes over one round of compaction are as large as the table, so even their ids follow the table. Not built |
| Shards report how many distinct rows have changed, and merge only when that pays | Would spare the cost in the second table below. It needs a field in the log. Not built |
| **Merge first, and compact only if the merged layer is large** | The merge is how the leader learns the number of distinct rows. No format or message changed, and nor did the delta's own code |

A layer is now small below 1/32 of its variable, where it was 1/256. With rows of 128 bytes, that is where there is a changed row for each page of the disk, so the old values cost most of the table anyway.
A merge of a sixteenth of 1.2 TB would take minutes, so large workspaces keep the smaller share. Three rules came with it:

- The larger the merged layer, the more saves pass before it is written again: from 16 to 256. Otherwise tiny saves would each pay eight times as much for merges.
- A merge stops at a kept checkpoint, so that last night's rows are not in tonight's layer. It does not if the layers under it are tiny, or many short loops would never merge.
- The save after a large merge compacts for it, through the order's `least_compaction_bytes`.

A table of 1 GB had 400 saves, each of 10,000 of the same 20,000 rows. `20dac9c3` and the new code took turns, on 3 cores of a busy box. Each delta was made twice, and the second found the page cache warm.

| | Before | After |
|---|---|---|
| MB that the saves wrote | 1,042, 1,018, 1,023 | 574, 572, 572 |
| MB that the delta asked for | 1,015, 993, 988 | 36, 28, 28 |
| Its seconds, the first time | 0.63, 0.94, 0.94 | 0.25, 0.17, 0.20 |
| The second | 0.48, 0.51, 0.55 | 0.09, 0.08, 0.08 |

It costs something where rows do not repeat, since they are written a second time before the leader knows that. Saves are also less even. These are from 200 saves of a table of 400,000 rows, in one run each.

| Ids in each save | Bytes written for each byte changed, before | After | The largest save's share of the table, before | After |
|---|---|---|---|---|
| 4,000, uniform | 1.91 | 2.50 | 2.0% | 8.3% |
| 400, uniform | 3.03 | 3.09 | 1.3% | 5.6% |
| 8,000, log-uniform | 1.91 | 2.12 | 2.2% | 6.9% |
| 800, log-uniform | 2.58 | 2.44 | 1.4% | 4.2% |

## What is missed

A delta that goes back still reads the table: 0.08 s at 100 MB and 0.47 s at 1 GB. So can one in which rows round to what they were. Both need old rows that have been checked, and so checksums for blocks of a part, in a new format.
In a bucket, rows within 1 MiB of each other are fetched together, which was not timed.

**The change was removed again.** It is in the commit "Merge saves of the same rows instead of compacting for them". With it, [a pinned fault test fails](bugs/step_behind_its_sessions_failing_step_ends_late.md), for a cause that
it only uncovers and that we have not fixed. And what its larger saves cost a training job was not timed. It should come back once both are settled.
