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
and only to compare. Whatever is shipped comes from a part that was checked. Damage in the old values makes a row seem changed, and `apply` then refuses, since the delta has a hash of the
rows that it replaces. What is left: damage that keeps a part's ids in order, and sends the lookup to an older value that equals the new one, would leave a row out.

## The files

A file's name is a hash of its layout, and its header names no checkpoint. So a delta patches files in place, touches no file whose rows are the same, and makes a new file only where a variable
has come, gone or changed shape. Checksums of a full export's files would have to be recomputed by each `apply`, which costs the table, so it has none. Sending all small variables whole would have been simpler,
but a delta would not then have exactly the rows that differ.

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

## What is missed

**The time to make a real night's delta follows the table.** Each save compacts at least 1/128 of a changed shard, so after an hour the two checkpoints share no part, and both are read in full. The wrong guess
was that compaction follows the changes. To do better takes two changes to the store: keeping the ids of the rows saved since each named checkpoint, and checksums for blocks of a part, so that
scattered rows can be shipped without reading the rest. A delta's size, and the time to apply it, follow the changes as it is.
