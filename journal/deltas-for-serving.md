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

## What is missed

**The time to make a real night's delta follows the table.** Each save compacts at least 1/128 of a changed shard, so after an hour the two checkpoints share no part, and both are read in full. The wrong guess
was that compaction follows the changes. To do better takes two changes to the store: keeping the ids of the rows saved since each named checkpoint, and checksums for blocks of a part, so that
scattered rows can be shipped without reading the rest. A delta's size, and the time to apply it, follow the changes as it is.
