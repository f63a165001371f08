# The true size on disk

This follows [rows on disk](rows-on-disk.md) and [the true size](the-true-size.md). The main job's 1.2 TB had never had every row written, a whole checkpoint, or a recovery.

## The questions

One box has disk for a fortieth of it, and has no links. So these need real machines:

1. With 1.2 TB written, a quarter of that in memory and a save every 30 s, does the job make 900 steps a minute?
2. When a parameter machine is destroyed, does training go on within 1.5 times a bare read of its rows, with every lost step reported? Do the other machines roll back in place?
3. When everything stops and starts again, does the same bound hold? Does a sample of rows then equal the serial replay?

A machine has 24 GB of free disk and is offered half. So the smallest cluster has 122 parameter machines, with 240 shards, and 72 machines for a store with no replication. The 400 towers are on 25 machines.

## What was mended first

**A lost shard's load began only after the grace,** so training stopped for 45 s and then for the load.

| Option | Why not, or why |
|---|---|
| Load during the grace, and roll back as soon as the load is ready | A small shard is ready at once, so any stall of 3 s would lose steps. The grace is a promise to operators |
| Cut a lost shard, and deal the pieces to many survivors | Plans name a cut's rows in 32 bits, and this table has 4.7 billion. Renumbering also forgets which version each survivor was saved at |
| Resume on the rows that steps need | A step wants about 500 scattered rows of a machine, twice over. At 27 steps a second that is 27,000 ranged reads a second, which no part's checksum covers. Counted, not built |
| **Load during the grace, and keep the grace** | It changes no promise. Shards spread as far as they were declared, so the run has two for each machine |

A *preload* is in no log. The leader works out where the shards would go if they were given up now, and has those tasks read them. The real placement prefers the same tasks, and a load takes a preload over only if its recipe is the very same.
So a wrong guess costs only time. It is a command of its own, which an older agent skips.

**A second rollback would have loaded everything.** A survivor goes back in place while its old rows fit in an eighth of its memory. For a shard on disk that meant what its cache *had*, and a cache is empty after a load.
We found this by arithmetic, after a rehearsal whose survivors all loaded. The limit now follows what the cache may take. A job that changes more than that between two saves still loads every shard.

**Loads and saves went in transfers of 16 KiB.** The disk's thread was 36% of a loading task's time. Full segments that follow each other are now written together, and dense stretches go in transfers of 256 KiB.
A save also reads its next slice ahead, into no frame. That read may race with anything: a record that fails its checksum is simply read again.

Four tasks loaded 3 GB in 13.1, 10.8 and 12.3 core-seconds before, and 10.8, 8.2 and 11.1 after, in turns on a busy box. That includes their start and a sample, and the later build has others' changes too.
**The save's read ahead has not been timed by itself,** and a first save, which waits for the store, took 19.5 s with both builds. On the real machines a loading task took about 1.8 core-seconds a GB, and its disk was 18% busy.

Loads had not been "an eighth of a bare read" for want of requests. A task spent 2.3 core-seconds on each GB, and the store 2.2, on the same few cores.

## Method

- **The fill can be seen.** The accumulators are declared as 0.05, and the fill adds 0.05 to each. The serial run starts at 0.1, so a row that lost its fill would differ. The table's own rows get -0.0, which only the bytes in the store show.
- **The replay ran before the cluster did.** The state follows from the counter of batches, so the serial run recorded each loss, and a sample after every 250 steps. It took 0.25 s a step, and had 29 GB after 4,000.
- **The sample** has each feature's 2,000 busiest rows, 4,000 more by Zipf's law, and 100,000 at even distances, with their accumulators and all dense variables.
- SeaweedFS writes to only seven volumes at a time unless one is made on each machine. It also compresses: 10.2 GB were 6.2 on the wire, for loads and bare reads alike, since the accumulators are nearly constant.

## The run

One run of `ffbbf500`, optimized without LTO, with default settings. Parameter and store machines had 2 cores, and compute machines 4. Each parameter task had 2,459 MB, a gateway to the store beside it, and 10 GB of rows.

| | Target | Measured | |
|---|---|---|---|
| Writing every row; the first save | | 218 s; 237 s, at 5.1 GB/s | |
| Steps a minute over 94 s, with three saves | 900 | **1,631**. The worst 10 s had 1,034 | Met |
| Those saves | Every 30 s | 3.7, 6.1 and 13.5 GB, in 11 to 12 s each. Steps in the last two were no slower than before them | |
| The gap between steps: typical, slowest 1%, longest | | 29, 159 and 327 ms | |
| Steps a minute after a loss; after the restart, from a cold cache | 900 | 1,181 over 21 s; 1,141 over 40 s | Met |
| A task's peak, with shared pages | 2,459 MB | 2,238 MB at most | Met |
| A parameter machine destroyed | 1.5 times a bare read, which took 30.4 s | **194 s** with a store server down, and then **60 s**, or 2.0 times | **Missed** |
| Everything killed and started again | The same, of about 57 s | **76 s**, or 1.3 times | Met, against an estimate |
| Lost steps | All reported | 929, 375 and 287. None that the client had seen undone was left out | Met |
| The serial replay | Equal | All 4,091 losses, and after 2,500 batches 255,995 rows, of which 34,687 had been trained | Met |
| Two copies of 120 GB in a quarter of the memory, and a home destroyed | 2 s, and none lost | 1.04 s, none lost, and equal to its replay after 750 batches | Met |

The bare read of everything was stopped after 15 s. All machines together got 109 MB/s each from the wire, which makes 57 s for their 6.2 GB. By the bytes that they delivered it would be 103 s, but those were the table's, which do not compress.
The run with two copies made only 851 steps a minute, over 43 s that had a save and the fault.

## Where the time goes

**A step** took 37 ms. The busiest machine sent 2.56 MB a step, which is 8 ms at the 335 MB/s that a parameter machine got from the store. The disks' limit is far off: 190 reads a step on each, or 1.3 ms. The planner put the towers on 13 machines.

| ms after the last replica of the step before, in 15 traced steps of 28.7 ms | Half | 90% | Last |
|---|--:|--:|--:|
| Values from shards are sent | -91 | -82 | -56 |
| Owners have updated | 6.7 | 8.7 | 11.3 |
| Values from owners have come | 14.3 | 16.5 | 23.2 |
| Replicas end | 17.9 | 22.3 | 28.7 |
| Shards have written the step before | 19.5 | 29.1 | 56.4 |

Up to the 90%, the towers' machines were 20% computing, 25% sending or receiving, 0% on disk and 55% waiting. The others were 10, 12, 0 and 77%. The last had slow transfers, or were paused. **Rows come from disk two steps before they are needed,** so the dense weights' round trip sets the pace, as it does in memory.

| Whole phases | Limit, s | Half | 90% | Last | Parameter machines' cores: busy, stolen, idle | The store's | Disks busy |
|---|--:|--:|--:|--:|---|---|--:|
| The first save | 131, with the store's cores all busy | 179 | 191 | 232 | 36, 5, 59% | 55, 5, 40% | 6% |
| The restart | 57 | 55 | 67 | 76 | 67, 9, 24% | 56, 12, 32% | 18% |

Of the restart's last eight machines, four had 19 to 31% of their time stolen. For 24 s of it some requests got no answer, and 266 times a load paused and went on. We did not find why the save's last machines were last.

## Why the lost machine missed

**The first time, the store was not whole.** One of its servers had run out of memory during the first save, four minutes earlier. Saves went on to the others, and were acknowledged, since the check before a checkpoint lists parts and reads none.
The loads gave a clear error and kept what they had. Steps ran 9 s after that server was started again.

**The second time,** the grace alone was 1.48 times the bare read, and steps waited 15 s more. The leader had meanwhile been moving shards off machines whose hosts stall, and those moves took the room of the emptiest tasks.

- Three of the four lost shards went to one machine, which had a fifth of its time stolen. It ended 8 s after the grace.
- One move ended during the grace. Its new home read 2.4 GB after the rollback, and was last. We infer that it had no restore point, since it was younger than the checkpoint.

No other survivor read as much as 0.2 GB. The first time, the four shards had gone to four machines.

## What stands in the way

- **The grace.** Unless a machine's rows take over 30 s to read, 45 s cannot meet the bound. A shorter `--shard-grace` now costs nothing until it is shorter than the load.
- Moves for speed should wait while a shard has no holder, and should leave the old copy until the next checkpoint.
- A preload is only of a shard that is away, and not of a survivor that has lost its restore point.
- A standby that has seen no step since a save does not know of that save. In a rehearsal, its first save as a home was of the whole shard.
- With two copies, one step of the fill took 46 s on one task, after the leader had levelled shards. We have no profile of it.
- The status's "to go" counts only the shards whose saves have begun: it said 184 GiB when 1,017 were left.
- The run was too short for compaction to go round. The store held 1.22 TB, and would grow to about twice that, which these machines' disks could not hold uncompressed.
