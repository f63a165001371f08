# Predictions that the workers write

**Problem.** Nothing wrote a step's fetches. A loop of one's own emitted 320,000 rows for 200,000 when a machine restarted, since the position rolled back and the output did not.
Wanted: each row once, from one set of weights, through any fault, and no partial result that reads as whole.

## Who writes

| Option | Outcome |
|---|---|
| The client, from fetches | Not built. Every result would cross the client's link, and the leader's too |
| A file for each step and replica, by a pure operation | Not built. A billion rows in batches of 6,400 on 400 replicas are 62 million files |
| **One task keeps a file's batches, and may lose them** | Chosen |

The steps only read, and are fed their batch's index, so to run one again is always right. The writer therefore needs no recovery: if it lacks a batch it says so, and the client scores that file again.
Each step returns its batch's hash. The client asks for a file by the sum of those, in a later step's feed, and a step never waits for a disk.

## One set of weights

A fork would settle it, but needs memory for a second model. So it saves, and runs in the workspace itself while the outline of the history shows only reads since that checkpoint and no new loss. It looks once for each file, after the last batch and before it asks.
A step that read later weights can therefore never reach a file. That matters more here than for `sw.evaluate`, which can throw everything away: a frozen task may put its file in a bucket minutes late, and nothing can fence it.
Because every write of a name has the same checkpoint's rows, a late one does no harm, and a rerun need only skip the files that exist.

## Telling a partial result

A bucket cannot rename a folder, and pyarrow, DuckDB and Polars never look for `_SUCCESS`. So an unfinished folder holds a text file named `UNFINISHED.parquet`, which fails them. We tried pyarrow and our own reader.
It is also the workers' permission: they write only where it begins with the hash of the step's token, so one user's graph cannot write among another's files.

## A writer that wakes

A task could check the marker, freeze, and write once the folder had been emptied and filled from other weights.

| Option | Why not |
|---|---|
| Write only if the name is free | The next prediction may have fewer files, or may not have come that far |
| A name of its own for each prediction's files | The late file is then added to the others, which is as wrong |
| The client renames what the workers have written | It can freeze too, and it is a round trip more for each file |
| **Write a draft, check the marker, and rename or copy the draft** | Chosen. If the folder is emptied after the check, the draft goes too, and a bucket refuses to copy it |

Somebody may delete only what is not hidden. So names have a tag too, and a prediction deletes others' drafts and then their files, when it begins and before it ends. In a bucket each file costs a copy on the server.

## Speed

`stepwise bench predict` scores 8 million of Larkspur's examples. On ten cores of a busy host, with a table of 1 GB, it first made 0.7 to 0.9 million a second on 35% of them. PyTorch, with a process a core over one shared table, made 0.6 to 0.9 million.
With half of the files, a parameter task for each core gave 1.5 to 1.7 million and 47%. The longest gaps were then at the files' ends, since the look at the history waited for its session's steps. On a second session it was 1.6 to 1.8 million and 75%.
On 32 cores and the whole table, nine rounds made 1.3 to 2.4 million on 55 to 83%, and the three that the host left alone 2.1 to 2.4 million on 76 to 83%. PyTorch was not run there, nor in turns with the last form.

### Against PyTorch, by the core

On three cores of a host with a load of 80 to 230, with a table of 1 GB and 8 of the 32 files. PyTorch had a process a core over one shared table, and read and wrote with pyarrow. Each entry has the second and third rounds of one run, as examples a second.

| Examples a tower or batch | Stepwise | PyTorch, just afterwards |
|--:|--:|--:|
| 1,024 | 354,000 and 305,000 | 207,000 and 186,000 |
| 1,024, at another time | 408,000 and 398,000 | 331,000 and 337,000 |
| 4,096 | 434,000 and 410,000 | 318,000 and 374,000 |

Others had a share of those cores, so processor time says more: 3.8 to 5.7 µs an example, without the client, against PyTorch's 5.3 to 7.3. **Twice as fast is missed.** A profile of 5.7 µs an example, with the start and the client, shows why:

| | µs an example |
|---|--:|
| The matrix products | 0.6 |
| Finding the distinct ids, in each tower and again for the shards | 0.8 |
| Copies, and two vectorized loops that the profile does not name, probably the gathering and stitching of rows | 0.9 |
| Decoding Parquet | 0.7 |
| Making rows that were never written | 0.3 |
| The client and the master | 1.0 |
| All else, of which no function has over 0.06 | 1.4 |

PyTorch reads each row once, straight from shared memory. We route ids to the task that owns the rows and copy those back, as between machines. A read-only step on one host could look into the shards' memory itself, at a pinned version, which should save about a third. That was not built.
One parameter task, and so one route, gave 250,000: that task was then the limit.

## What is left

- One task takes in all the results, so wide rows are bound by one machine's link. A writer in each replica needs the fetches from before they are joined.
- Files are not compressed, and a bag cannot be a column.
