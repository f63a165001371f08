# Rows that were never written

A shard was filled when it was made. `dlrm` spent most of its 17 s before the first step on clearing 97 GiB, and a table by key cost its whole capacity, so users had to grow it.
Mapping the memory lazily does not help, since ids touch every page.

## Two promises

| Option | Why not, or why |
|---|---|
| Count every table by what it stores | A plain table that cannot fit would fail hours into training, and not at `compile` |
| Decide by the shape | The main job's true size has more rows than a table by key of 2^31 |
| **Plain tables keep their room. A table by key of over 2^26 rows is declared *elastic*** | Smaller tables keep their guarantee, their speed and their exports' format |

**A plain shard is packed.** It has a tensor of its whole size, whose pages are untouched, and its written rows lie at the start, behind an index. A layer in chunks of its own would have needed twice the memory to become a tensor, which
any whole read or write needs. Packed rows are unpacked in place instead, from the last row down: the last slot fills each hole, so the packed rows never reach the unpacked ones. That goes in slices, when a step uses the whole shard or once a quarter is written.

**Packing is not free.** On the main job with shards of 66 MB (filled) and 68 MB (packed), in turns for 6 s on a very busy box, a step cost the parameter tasks 2.3, 2.3 and 2.4 core-ms against 4.7, 6.2 and 5.2. That includes the first write of each row and the unpacking,
which filling pays before the first step. The rates were 4,534, 5,932 and 5,674 steps a minute against 5,908, 4,512 and 5,116, and the first step came after 0.5 to 1 s against 0.3. With shards of 1 GB the index took 17% of a task's time, and fresh pages 16%.
So shards under 64 MiB, which fill in a moment, are not packed. The main job's are of 50 MB, and run the code that they ran before.

**An elastic shard** has chunks, or a disk, and its task reports what it stores, as for pending gradients. A write that would take the task's shards past three quarters of its memory fails, and so does any once its owner is past a quota. All else that went by the declared size had to follow:

| What | At 2^31 rows it would have taken | Now |
|---|---|---|
| Marks of changed rows | 256 MB, up to nine times for each variable | Roaring bitmaps, until one bit in 32 is set |
| A pinned version | 2 KB for each row | Blocks that span more ids, the sparser the shard |
| A new copy, a full save, a warm start | Every row | Stored rows. A full save still needs the initializer |
| An export | 275 GB | Lists of ids and rows, in format 3. A delta reads both checkpoints in full |

## 10 million keys

Rows of 32 floats with Adagrad, on four parameter tasks and ten cores, optimized without LTO. A step has 53,000 keys, by Zipf's law.

| | 2^24 | 2^31 |
|---|---|---|
| The tasks' memory | 5.4 to 5.5 GB | 4.4 to 4.7 GB |
| The first save | 1.6 s, 2.9 GB | 2.1 to 2.5 s, 3.7 GB |
| An export of the weights | 2.6 and 2.8 s, 2.3 GB | 2.6 and 3.1 s, 2.1 GB |
| A step, with the standard hash map and a mark at a time | 5.6 ms | 15.4 to 16.9 ms |
| A step, with a table that can be prefetched, and marks sorted and merged in lots | | 9.7 ms |
| The same, while the box had a load of 100 | 9.4 to 11.8 ms | 16.7 to 25.1 ms |

Before those two changes the index took 40% of the parameter tasks' time, and the marks 30%. They were not timed apart.

## Two cliffs of tables by key

With `evict_idle` and 30% of new keys, a step took three times as long, since eight stamps were fetched for each absent key. They are now fetched only for buckets that have more new keys than free rows, and the ratio was 1.36 and 1.13 in two runs.
A table that is full gains nothing, and one task still admits all keys. Admitting on each shard needs the stamps in rows of a bucket, which changes what is stored.

Compiling 400 tables by key took 12 times as long as 400 plain ones. Asking the graph once for all tables' updates removed a square that was about a sixth of that, and one run then gave 6.5. The rest is fifty operations and eleven variables a table, built in Python and planned.

### Measured again

On three cores of a busy box, optimized without LTO:

| | Measured | What stands in the way |
|---|---|---|
| A step with 10 million keys, in turns | 15.8 to 16.6 ms at 2^31, and 9.1 to 10.1 at 2^24. The parameter tasks take 19 to 21 core-ms against 5 to 6.5, so more cores may widen it | With 4 million keys, the index took 35% of their time and the rows 20%, nearly all of it in prefetches that miss. Marks took 15%. Asking the allocator for huge pages showed no gain |
| `evict_idle` on a full table of a million rows, with 30% of new keys | 2.1 to 2.2 times a step without it, and 3.1 to 3.3 times when it really evicts | Routing eight stamps for each bucket takes 28% of the time. Testing trained slots by bucket, and not by row, showed no gain and was dropped |
| Compiling 400 tables by key | 6.0 and 7.1 times 400 plain ones: 1.7 and 2.0 s | Half is in Python and half in the leader. No function of the former has over 8% |

## A search in slices

`top_k` was `queries @ weight.T` and a mask of every row. So it needed a score for each row of the capacity, and the whole shard in memory.

| Option | Why not, or why |
|---|---|
| Make it a formula, which already runs in slices | A formula takes the shard as a tensor, goes along the first axis only, and would make 275 GB of rows that have no key |
| List the keys' rows, look them up, and rank them on a compute task | Every row crosses the network and is in memory at once |
| Recognize `sw.top_k(queries @ table.T)` in the planner | Its values are taken from all the scores afterwards, and it would be one more guess at intent |
| **An operation, `best_rows`, that each shard does in turns of 2 MB** | Chosen. Each shard of the keys lists the slots that count, from only its written buckets, for the table's shards that overlap it |

It gives only ids. The scores come of looking those rows up, which gives them a gradient, and the tests find the same bits as a ranking of all scores. Its inputs are ordinary reads, so the serial run and the order of versions needed nothing new. The planner counts no bytes for a read that
is only searched. The first try forgot that, and was refused for 155 GB.

## What is missing

- `grow`, a read of the whole table and a one-file export still go by the capacity. The first is refused at 2^31 with a `PlacementError`, and the last writes every row.
- A warm start is elastic only from an elastic table of the same capacity.
- The leader does not move an elastic table's shards to tasks that have more room.
- Cutting a packed or an elastic shard in memory copies its rows in one turn.
