# Windows of Parquet from a bucket

**Problem.** From a bucket that takes 100 ms a request, a first window of 40 columns took 49 s. The reader took files, columns, row groups and pages in
turn, each by a blocking request: over 400 of them. It found a page by walking the headers before it, and did so again for each window. Losing one
machine had every replica read again.

## Fetching

| Option | Outcome |
|---|---|
| A thread for each column | Not built. It leaves the walk, and 32 loads of 200 columns are 6,400 threads |
| The `parquet` crate's asynchronous reader or push decoder | Not built. Both need Arrow, and allocate by what a file says. Our pages are charged before they are decompressed |
| `object_store`'s `coalesce_ranges` | Not built. It makes 10 requests at once, of any size, for one object |
| Rounds: list the pieces, fetch up to 64 MiB of them at once, and decode those as before | **Chosen.** The decoder is unchanged, and local files take the same path with no fetching |

From the crate we use the decoder of offset indexes, and its deferred dictionaries. A writer gives up its dictionary once that has a megabyte, so most
pages of ids need none, and it had been fetched and decompressed for each of them.

Fetching ahead must not fail a step that fitted before. So it takes at most a fifth of the task's free memory, over all loads together, and
a piece that fails is decoded once more with that given back. I first meant to ask `admit` for the room, but a refusal there is remembered, and the next
corrupt page would have been reported as a shortage.

## Finding pages with no index

pyarrow writes no offset index by default, and a million rows to a group. A page's first row is known only from all the headers before it, and for lists
only from their levels.

| Option | Cost of a window in the middle of an 8 MB chunk |
|---|---|
| Walk the headers, all columns at once | 25 round trips, or 2.5 s. Lists must be read whole anyway |
| Probe where the next headers should be, all at once | One or two round trips, but 1,000 requests a window. For 400 replicas that is over a minute of S3's 5,500 a second |
| Read through, and remember each page's place | **Chosen.** One round trip and 4 MB, once for each replica and row group |

The first two are reasoned, and were not built. How far to read is a guess by rows. What comes is scanned, and a guess that was short costs one more round for all columns together.
My first scan stopped at the window's end, so reading in order fetched the guess's slack again for every window: 4.2 MB for two windows of two columns.

An offset index is now believed, where it had been ignored, and a wrong one would give wrong rows in silence. So each page that is read is held to it, and
on any disagreement the chunk is read without it.

## Figures

The first 32 steps of four replicas took 49.9, 49.7 and 50.7 s in 3,390 requests before, and 1.01, 0.82 and 1.11 s in 112 after, in turns on a busy host. That is for 392 MB, where it was 304.
On quieter cores they took 0.73, 0.69 and 0.74 s. A lost machine cost 3,504 requests before, and 28 in each of those three runs, which is one replica's two windows.

Other writers' files, which I had not tuned to: up to 1.5 million rows of 26 columns, with skewed ids, two bags and a string. One replica reads at 100 ms a request, and a batch is a whole window. Each
ran once, and its counts include the window that is fetched ahead. Every batch was the same before and after.

| File | First batch before | After | Requests before | After | MB before | After |
|---|---|---|---|---|---|---|
| pyarrow 27, as it comes | 37.5 s | 1.05 s | 708 | 38 | 46 | 116 |
| With a page index | 37.1 | 0.72 | 705 | 78 | 46 | 48 |
| One row group, pages of 1 MB, Zstandard | 33.7 | 1.51 | 457 | 57 | 63 | 183 |
| Row groups of 500 rows | 184.6 | 0.76 | 3,489 | 10 | 15 | 15 |
| Files of 500 rows | 200.5 | 0.81 | 3,827 | 263 | 10 | 10 |
| DuckDB | 6.5 | 0.88 | 90 | 18 | 39 | 43 |
| Polars | 9.5 | 0.60 | 138 | 16 | 26 | 23 |
| Spark | 4.8, and 197 for four | 0.58, and 1.1 | 91 | 52 | 15 | 27 |

So files with no index pay in bytes: two to three times as many at first. The server had no limit on its bandwidth, and no real bucket was tried.

From a local disk, in three turns each, the median processor time fell by 17% for pyarrow's file (0.64 to 0.53 s for 12 windows), 13% for small files and 53% for Spark's. DuckDB's was
the only one to rise, from 0.78 s to 0.82, and one turn on the busy host took 1.48. The dictionaries that are no longer read, and the lists that are no longer walked, are the likely gains.

## After a fault

I expected one cause, and there were three.

- A lane was known by the address of its dataset, which a new plan changes. Lanes with the same contents now share windows, and those of a plan that has gone stay for 10 s.
- The steps in flight go back, by up to 16, and so may want the window that has just been let go. That stays as long.
- A small plan was searched afresh, and the search moved every replica along by one machine: 16 of 16 read again. A plan that reads data is now patched and repaired as a large
  one is, and 2 of 16 read again. They may do so twice, on the busy machine that takes over and then on the one that the repair chooses.

## Dealing a dataset's batches by length

`balance=COLUMN` joins the shares that the replicas have read, and divides them again as `sw.replicate` does. With one replica of 16 given ten times the others' ids, steps took 1,003, 1,045 and 790 ms
without it and 465, 261 and 246 with it. Even batches took 411, 391 and 191, on a host whose load moved. It was not timed with more replicas, where joining every batch in one place will cost.
The other design deals each window's rows among that lane's own batches. It sends nothing and keeps shapes fixed, but it changes which rows share a batch, and cannot help if one lane's
rows are all longer. It was not built.

## What is left

- Only one window is fetched ahead. Steps that use up a window in under about 0.3 s wait for the bucket.
- Each window fetches its dictionaries again. In the 40 columns of random floats above, that is 32 of its 49 MB.
- A replica that moves to another task holds up every step while its window loads. [Plans that follow their machines](following-the-machines.md) do not count that cost.
- A file is opened by a `HEAD`, which a request for its last bytes could replace.
- A folder that is mounted over a network is read in series, like a local one.
