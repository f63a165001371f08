# One way to disk

A task had two ways to disk. Rows went to the [row log](rows-on-disk.md): checked, direct, on `--disk`, and faked in the simulator. Everything old went to mapped files under `TMPDIR`, by four pieces of code:
pinned rows, pinned versions, replaced values, and the old value of a large write. So a task with `--disk` needed a second disk, and a write of a sixty-fourth of a shard on disk copied all of it, or was refused at four times the memory.

## The options

| Option | Why not, or why |
|---|---|
| A snapshot is a column of the row cache, as was planned | A cache has an index of 4 bytes a row and a header of 10, which is all the memory of narrow rows. Its frames, mates and cleaning are no use to rows that never change. A shared file does not shrink, so a user's share of the disk could not be counted |
| When memory is short, the shard itself goes to disk | Tasks with no `--disk` would train at the disk's speed ever after, for one slow save |
| A pinned version copies pages on write | With pages of 1 KiB, a pin of a tenth of the rows takes 57% of the shard, so twenty such pins no longer fit their share. With 256 bytes, the index is 1.6% of the shard for each pin, and cannot be freed |
| **A *shelf*: old rows end to end, in a log of their own whose records are pages** | Chosen. It has the log's checksums and its handling of full and failing disks. A whole version needs no index, and the file goes with it |

A task with no `--disk` gives the log ordinary files under `TMPDIR`, which may be a tmpfs. One with `--disk` keeps every temporary file there.

`Shard::candidates` lists what could go, cheapest first, and the executor moves a slice of the best. That replaced three searches. The order is as it was: pinned rows, then whole pinned versions, then replaced values.

**The wrong guess** was to give pinned rows a shelf with an index by id. The old test of memory, which allows 3 bytes a row, failed: an index is 4, and a page of it jumps to 256 KiB once it has a sixteenth of its rows.
A snapshot's blocks already have their ids in 2 bytes each. So they keep those, and a run of places on the shelf for each move.

## What it gained, and what it cost

- A write to a shard on disk shelves only the rows that it changes. A number is assigned in slices, where that was refused. A user's share is 64 times the memory on such a disk.
- Old versions are checked when they are read back, and meet the simulator's faults of the disk.
- **It is more code, not less:** about 1,240 lines came and 720 went. The executor's accounts and the users' shares are policy, and stayed.
- A whole write with no room in memory needs twice the shard on disk. The old code swapped the rows within one file.
- A rollback loads a shard whose restore point has rows on a shelf. A save of a sparse shard's shelved version reads all of it for each slice.
- **Mapped files remain** for values in transit: an upload's rows, a formula's new value, and the buffers of saves, loads and imports while the store is slow. Kernels and the store's client want those as plain bytes.

## Full and stalled disks in the simulator

A real task blocks on a stalled disk in the middle of a turn. The fake disk answers at once and notes the wait, and the task is then frozen with that turn's outputs unsent.
In 1,200 seeds the one surprise was a shard that had to be loaded onto a full disk, which raises `PlacementError` with the cause. The checks allow `StepFailed` only if a disk was full while the call waited. They allow the `PlacementError` for a second longer, since the leader repeats a load's failure for that long.
The first version of the check lacked that second, and failed in 2 of 1,500 seeds. To wait for the disk, as for the store, would be kinder, and needs an error of its own from the task.

Two more of those seeds failed at `a26c76b8`, and are open:

- **2333:** a step waited 31.8 s behind two others that committed, with no fault of a disk. That seed has slices of one row and a table of 4,200, and each step took about 9 s. An update of all rows of a shard on disk takes a turn for each slice, and that of a number used to take one in all. With slices of 512 rows for that table, the longest wait was 7.3 s. Real slices have thousands of rows.
- **1955:** a task was left with a chore. Three of the shards that it was told to load, in case they were lost, were never called off.
