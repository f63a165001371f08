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
My first scan stopped at the window's end, so reading in order fetched the guess's slack again for every window: 4.2 MB for two windows whose pages have under 2.

An offset index is now believed, where it had been ignored, and a wrong one would give wrong rows in silence. So each page that is read is held to it, and
on any disagreement the chunk is read without it.

## After a fault

I expected one cause, and there were three.

- A lane was known by the address of its dataset, which a new plan changes. Lanes with the same contents now share windows, and those of a plan that has gone stay for 10 s.
- The steps in flight go back, by up to 16, and so may want the window that has just been let go. That stays as long.
- A small plan was searched afresh, and the search moved every replica along by one machine: 16 of 16 read again. A plan that reads data is now patched and repaired as a large
  one is, and 2 of 16 read again. They may do so twice, on the busy machine that takes over and then on the one that the repair chooses.

## What is left

- Only one window is fetched ahead. Steps that use up a window in under about 0.3 s wait for the bucket.
- Each window fetches its dictionaries again. In the 40 columns of random floats above, that is 32 of its 49 MB.
- A file is opened by a `HEAD`, which a request for its last bytes could replace.
- A folder that is mounted over a network is read in series, like a local one.
