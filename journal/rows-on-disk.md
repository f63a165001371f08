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
- **The leader is told a larger memory:** half of the free disk, and at most 16 times the real one. That needed no change of protocol or of placement. See below for what it costs.

**The first log stopped training at each save.** It filled one segment at a time, of up to 1 MiB, so a segment had rows from all over the shard. A save goes in order of rows, and so read each row by itself:
every miss since the last save, once more. The rate fell from 28 steps a second to 1 or 2, for the rest of the run. The comparison of stores had no saves, and could not show it. Now each *band* of about 2 MiB of rows fills 16 KiB segments of its own, and
a save's slice is a band. The rate during a save then fell by a tenth to a third. The bands' buffers take up to 2.4% of the rows' size, which the cache loses.

Small segments had two costs. Writes and cleaning could no longer wait behind reads ahead, so those have a queue of their own, and cleaning leaves alone a record that is being read. And a direct write beyond a file's end is
synchronous, so writing every row went from 250 MB/s to 35. Growing the file ahead with `fallocate` brought it back to about 200.

The first guess at the monitor's pause was to lay only writes beside the reader. But a reader now runs at the last committed version, and so made a copy of its own. Lending old versions mended that.

## What it does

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

## What is missing

- **Old versions still use the old spilling** (`shard::{spill, eviction, replaced}`, `executor/memory`), to `TMPDIR`. A snapshot should become a layer in the same log: it would keep a record's place in place of the row's bytes, and cleaning would move it.
  The old code also serves tasks with no `--disk`, so that needs a default folder first.
- **The leader cannot tell disk from memory.** `TaskSpec` needs a field for it. Until then the status shows the sum, a large intermediate tensor may be planned where it does not fit, agents on one disk each count all of it,
  and a table counts at its declared size. So a capacity of 2^31 is free for a shard's values but is not yet admitted, and the shard's bitmaps would take a bit a row. `Occupancy` is the way to tell the leader.
- **Unwritten rows are free only with a disk,** for shards beyond a quarter of the memory. `Layer` works without one, but lookups of unwritten rows are slower than a tensor's.
- **A step cannot use all the rows of a shard that is larger than its task's memory,** and a `session.write` of over a sixty-fourth of a shard goes through the old spilling, which refuses over four times the memory. Both need to go in slices, as does `top_k`.
- **A cut or a join of a shard on disk copies it in one turn.** At gigabytes the task would be taken for stuck. A new copy by stream stores every row, since it is not told the initializer.
- **The cache has about half of the memory.** With memory for a quarter of the rows it holds an eighth: the index takes an eighth of the memory, the log's buffers a tenth, and steps are left a quarter.
- **A table and its optimizer's state miss separately,** for the same ids. One record for both would halve the reads.
- The simulator's disks flip bits, drop writes and fail reads. A full one is tested on a shard, and was tried once on a cluster: the step failed with the cause in 0.02 s, a save and a read worked, and training went on with the same bits. A stalled one has not been tried. The guides do not mention `--disk` yet.
