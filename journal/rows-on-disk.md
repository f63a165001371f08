# Rows on disk

A table had to fit in memory, so the main job's true size needed 80 machines of 20 GiB. A monitor's `sw.norm` of a table stopped training for 2 to 3 s, since the next write copied the shard.
And a row cost memory whether or not it had ever been written. All three come of a shard being one tensor.

## Where the rows go

The disk is a virtual one with one queue, shared with other work. By `fio`, with direct I/O, for 3 s each:

| Pattern | A second |
|---|---|
| Random reads of 512 bytes, one at a time | 16,300 |
| 128 at a time, by native asynchronous I/O; by io_uring; from four processes | 143,000; 139,000; 136,000 |
| The same, of 4 KiB | 138,000 |
| Random writes of 512 bytes | 75,400 |
| In order, reads; writes | 1.6 GB; 2.0 GB |

So the limit is 140,000 misses a second, if writes cost nothing. The size of a read does not matter, and nor does the interface. Native asynchronous I/O won because containers forbid io_uring by default.

`tools/row_stores/compare.cpp` (commit `85541987`) put three stores behind one cache of a quarter of the rows. The table and the batch were an eighth of the main job's, with its rows of 128 bytes, Zipf ranks that
drift by ten a step, and every row checked. A step had 1,745 misses, and as many evictions. Three runs each, in turns:

| Store | Misses a second | Core-µs a miss |
|---|---|---|
| **A log of rows, with an index in memory,** aged until it cleaned | 114,000, 152,000, 91,000 | 6.3, 4.9, 7.5 |
| RocksDB 11.8: direct I/O, no write-ahead log, Bloom filters, 1 KiB blocks, `MultiGet` from 55 threads | 62,000, 53,000, 39,000 | 37, 50, 61 |
| A plain file with each row in its place | 32,000, 36,000, 23,000 | 14, 14, 19 |

In place, a row is smaller than a sector, so an eviction reads and then writes: three small transfers a miss where the log has one. The log also takes no room for rows that were never written. It costs
4 bytes of memory a row, and up to 1.75 times the rows' size on disk. Starting RocksDB's threads is part of its processor time, so that figure is a little unfair to it.

## The mechanism

`shard::value::Value` is one tensor, as before, or a *layer*: the written rows, over a base that never changes. Versions, undoing, saves and streams go through `Value`, and know nothing of which it is.

| Base | Gives |
|---|---|
| The variable's initializer | A row that was never written is made when it is read. The index is a hash map until a sixteenth of the rows are written, and then a vector. With a disk, rows leave memory by a clock with counts up to 7 |
| A tensor that a reader has | A write of few rows goes to the layer, and into the tensor once the reader lets go. A reader of an older version gets the same tensor, with the later writes undone in it and moved to the layer |

- **A read that misses waits, on the task's own thread.** Making every path resumable (steps, saves, reads, streams, undoing) was the other way, and would have touched them all. An instruction that waits for its version
  has its ids already, so `Turn::must_wait` starts the reads then. A disk that hangs makes the task stuck, which its agent already reports.
- **Saves and scans leave the cache alone,** and neighbours in the log go in one transfer.
- **A record's checksum covers its row, its place and how often its segment has been filled.** So a write that the disk drops is found too. A task that loses a row says nothing more and ends (`Task::outputs` is the one gate), which is
  a crash like any other. An error for just that read would have left a shard that can never be saved.
- **A full disk loses nothing.** The segments stay in memory, undoing and reading go on, and writes fail with the cause until a retry succeeds.
- **The leader is told a larger memory:** half of the free disk, and at most 16 times the real one. `TaskSpec::disk_bytes` says how much of that is not for steps.

**The first log stopped training at each save.** It filled one segment at a time, of up to 1 MiB, so a segment had rows from all over the shard. A save goes in order of rows, and so read each row by itself:
every miss since the last save, once more. The rate fell from 28 steps a second to 1 or 2, for the rest of the run. The comparison of stores had no saves, and could not show it. Now each *band* of about 2 MiB of rows fills 16 KiB segments of its own, and
a save's slice is a band. The rate during a save then fell by a tenth to a third. The bands' buffers take up to 2.4% of the rows' size, which the cache loses.

Small segments had two costs. Writes and cleaning could no longer wait behind reads ahead, so those have a queue of their own, and cleaning leaves alone a record that is being read. And a direct write beyond a file's end is
synchronous, so writing every row went from 250 MB/s to 35. Growing the file ahead with `fallocate` brought it back to about 200.

The first guess at the monitor's pause was to lay only writes beside the reader. But a reader now runs at the last committed version, and so made a copy of its own. Lending old versions mended that.

## The first cut's figures

The runs are of an eighth of the main job, on ten cores of a busy box, optimized without LTO: `stepwise bench larkspur --parameter-tasks 4 --compute-tasks 50 --machines 4 --masters 1 --shard-mb 125`.
The full size has not been run with a disk, nor have drifting or uniform ids been timed in the engine.

| With | Steps a minute | Notes |
|---|---|---|
| No disk: `3369f216`, a release build | 9,094, 11,869, 12,141 | In turns with the next, for 8 s. A parameter task took 2.8, 2.6 and 2.5 core-ms a step |
| No disk: this code, with the other changes since | 10,906, 13,199, 10,122 | 2.6, 2.2 and 2.7 core-ms. The runs differ by far more than 3%, so they cannot show a loss of that size |
| `--disk FOLDER --memory-share 2`: layers with every row in memory | 9,667, beside 11,500 | One run, before the bands. A parameter task takes 7.2 core-ms, against 2.4 |
| `--disk FOLDER --memory-share 0.25`, for 45 s with one save | 1,162, 1,291 | About 4,900 reads a step. `fio` got 120,000 a second just before each, which allows 1,470: the runs have 79% and 88% of that, from a cold cache |

A cache of a whole quarter of the rows would need about 3,500 reads a step, by the comparison above, and against that limit the runs have 56% and 63%. A run with two saves equalled its replay in every row.
**In it the tasks passed their limit of 62.5 MB** by the kernel's count of anonymous and shared pages: 72 at the median, and 105 at the most. That includes the process itself, and the allowances of saves and reads, which have floors of 32 and 16 MiB. It has not been broken down.

Beside a monitor that takes the norm of a 4 GB table each second, the longest pause was 0.08 s and 0.18 s in two runs, or 0.17 and 0.61 of the norm's own time. A task grew by 0.3 and 0.5 GB, and not by 2.

## One transfer for a table and its state

An id that misses in the table misses in its accumulator too. One wide record for both was the first idea, but the two are loaded from separate parts, so each row of a recovery would have been read back and rewritten.
So they are *columns* of one cache, with an index each. A row leaves memory with its mates, and they are appended side by side. A miss also loads any mate that lies beside it. Nobody declares this: shards of one workspace with the same ids and
width share a cache, and a mate that is busier stays. After a load the columns lie apart until each id has been trained once.

A cache is keyed by the variable's own ids, and a shard is a view of some. So a cut or a join moves no row.

These are single runs of the same eighth of the main job, with 62.5 MB for each task, on a disk that gave 117,000 to 159,000 reads a second and that builds were sharing:

| Change | Steps a minute | A task's peak |
|---|---|---|
| The first cut | 1,162, 1,291 | 105 MB |
| Mates together | About 2,900 | Over 100 MB |
| The cache gives way by the kernel's count | 586: it fell to 1.6 steps a second at the first save | 60 MB |
| The clock passes over rows that are being read, and pinned rows spill early | 941 | 61 MB |
| The allocator is purged before the cache shrinks. A save's slices had left 18 MB in it | 1,277 | 60 MB |
| The cache shrinks only past a margin (no saves) | 1,359 | 60 MB |
| A miss of the running step goes before the reads ahead | 1,467 | 63 MB, so the margin went from 10% to 15% |

**The wrong guess** was that shrinking, which waits for reads, left the disk idle for over a third of the time. It was the order of loads: a task finished them oldest first, so one late miss waited for fourteen steps of reads ahead, and nothing was asked meanwhile.

A fixed share for the cache could not hold the limit: at this size the steps' region takes 12 MB, the indexes 8, and the allocator and the log's buffers about 15. So the task reads `/proc/self/statm` every 10 ms, and the cache has what is left.
The count is of anonymous pages and the task's own region. It leaves out what the task has mapped of its agent's region, which was 16 MB, and the page cache of spilled old rows.

As it ended, with every row written first, on a busy box. The reads a second were measured just before each run:

| Ids | Steps a minute | Reads a second | Share of the limit | A task's peak, of 62.5 MB |
|---|---|---|---|---|
| Zipf, for 18 s with a save. The first equalled its replay | 2,051, 1,532, 1,651 | 171,000, 137,000, 125,000 | 70%, 65%, 77% | 57, 57, 56 |
| Drifting, for 10 s | 1,575 | 150,000 | 61% | 56 |
| Uniform, for 8 s | 262 | 120,000 to 150,000 | About 50% | 59 |

The limit for the first two is that of the first cut: 3,500 reads a step, by a cache of a quarter of the rows. That is generous now. A perfect cache of that size, with mates together, would need 1,240, and the runs have 18% to 27% of that.
For uniform ids it is the perfect cache's 15,600. What stands in the way is that the cache has only about a sixteenth of the rows in so small a task, for which a perfect one needs 2,700 reads, and that a save costs a third of the rate while it lasts.
The full size, whose tasks would have 25 MB each, has not been run.

## On real machines

One run, with four parameter machines that each had 2 GB of rows and 500 MB, and 24 towers. Its client was cut off by the script before it wrote its figures, so these are from the logs, and it was not replayed. A rehearsal on one box, with the same
faults, equalled its replay.

| | Measured |
|---|---|
| The disks | 138,000 to 151,000 random reads a second, 3.3 to 4.8 GB/s of writes, and only 24 GB free |
| Training | About 5,600 steps a minute, over 40 s. The tasks peaked at 468 to 493 MB, with their executable's pages |
| A bare read of 2 GB from the store | 7.0 s |
| A machine killed for good | The leader waits 45 s for it (`shard_grace`). The load had not ended 16 s later, when the next fault came |
| Every process killed and started again | Steps again after about 18 s, with 4 GB loaded on one machine: 1.3 times the bare read |

So a machine is offered 12 GB of rows, and 1.2 TB needs at least 100 of them, with some to spare. The run is `stepwise bench larkspur --connect ... --memory-share 0.25 --shard-mb MB --record FILE`, on agents with `--disk`.

A load on one box, where the store and the log share a disk, went from 330 to 480 MB/s once its writes in flight followed the cache's memory and not the log's size. That is an eighth of a bare read there. A task of 375 MB peaked at 117.

## A cleverer cache gains nothing

With [old versions on shelves](one-way-to-disk.md), the same eighth ran at 1,448 steps a minute, with no save and a peak of 57 MB. That was on three cores of a box with a load of 60 to 80, and took 70 core-ms a step, so the processor held it back and it says little of the disk's share.
By one task's bytes, a step made about 4,100 reads. Against the limit's 3,500, a disk that was never idle would give 85%.

A model of one task had the same ids, the clock, and 14 steps of reading ahead. These are its misses a step, over the first 500 steps and the last 500 of 2,000:

| Ids in the cache | The clock | With 4 steps ahead | New rows leave first, from a twentieth of the cache | The same, remembering who left | The clock, with drift | Remembering, with drift |
|---|---|---|---|---|---|---|
| 64,000, as now | 965, 909 | 963, 908 | 1,181, 897 | 988, 897 | 1,086, 1,073 | 1,141, 1,104 |
| 128,000 | 760, 665 | 760, 665 | 970, 674 | 810, 613 | 834, 824 | 881, 835 |

So the clock stays. What stands in the way is the cache's size: 17 MB of a task's 62.5, beside 22 of heap, with the indexes, and 8 of shared region. Twice the cache would save a quarter of the reads. Of that, only the indexes grow with a task.

## What is missing

- **A step cannot reduce or recompute all the rows of a shard that is larger than its task's memory,** as `sw.norm` and a decay do. It is refused as it runs. A formula pulls its slices in one call, and would have to be resumable, as a search is.
- A large `session.write` puts its new rows in a file before it writes them, so it needs the disk for them twice, and for [the old ones](one-way-to-disk.md).
- **Steps do not resume on the rows that they need** while the rest of a shard loads. [The true size on disk](the-true-size-on-disk.md) says why, and has the real run.
- Agents that are started by hand on one disk must be told their shares (`--disk-share`), since the first cannot know of the others. The status has each task's room of both kinds, but not how much of its shards is in memory.
- A join of shards that came to a task while another copy of their rows was there still copies them in one turn. A new copy of a plain table stores every row.
