# Following files as they land

This is a design, and none of it is built. [Publishing](stopping-and-publishing.md) is.

**Problem.** A dataset's files are attributes of its `ReadBatch`, so a new file is a new graph, a new plan and other work under the same keys. Its ledger is rewritten from a list of all files. A round took 1.3 s at 40 files, and 7 to 9 s at 15,000.
Wanted: one compiled step; each row once through any fault; an exact replay; and a cost for each new file that does not grow with the old ones.

## The files become data

| Option | Why not |
|---|---|
| Feed each step its files and rows | Only the client would know what is pending, so a restore or a fork would not carry it, and readers could not fetch ahead |
| Have each task list the folder | Replicas would disagree, and a batch would no longer be a function of committed state |
| A variable with every file | Each step would send it, and each reader lay it out |
| **A ring of the few *segments* that are being read, and a table by key of the files ever taken** | Chosen |

A segment is the files that one step took in. It is laid out as one epoch is today, by `data::order`, with the segment's number in place of the epoch's. So windows, lanes, shuffling and uneven batches need no new code, and no row waits for a batch to fill.

| Variable | Holds |
|---|---|
| `NAME/position` | Batches taken, as today |
| `NAME/segments` | 8 rows of 16 KiB: the segment's number, first position and batches, and each file's name, rows, footer and stamp. A segment ends at 64 files or a full row |
| `NAME/admitted` | The number of the next segment |
| `NAME/files`, by key | From the hash of a path to its footer, its stamp and its segment. A second, by the footer's hash, finds a file that has moved |

The training step picks its row of the ring by its position, and fails past the last. A new operation, `ReadSegment(position, lane, row, next row)`, has the columns and the order as attributes, and no files: one cannot add a field to `ReadBatch`.
Readers key their windows by the segment's hash, and fetch ahead into the next row. To spare 400 replicas 32 KiB a step, the rows should be sent only when their version has changed, as the plan does for any variable that a step only reads. That needs measuring first.
Tasks check each name against the dataset's folder and their read roots when they open it, as they do now.

**Taking files in** is one small step, compiled once and fed the segment. It checks that `admitted` is what the client saw, that the row to be reused has been read to its end, and that no file is in `files`. Then it writes all three.
So a row is trained on once because of that check, whatever clients believe, and two copies of a program cannot both take a file. Its work follows the segment, and a save has only the rows that changed.
`files` has to grow. `session.grow` is refused while a loop runs, so this waits for tables that grow by themselves, or takes `capacity=` and refuses beyond it.

## Replay

The step's key is `RUN/NAME/take-N`, and it is submitted among the batches as soon as the ring has room. Its place changes no weight. Only which files segment N has does.

- After a rollback, the loop takes the same segments again from memory. It keeps them until a checkpoint has them, as it does an iterator's batches.
- If the program has gone too, its successor takes what is not in `files`, in order of name. Each row is still trained on once, but files may be grouped otherwise than in the steps that were lost.
  To make even that exact, a segment would have to be durable before its first batch, which costs a save's wait, 1 s or more. We chose not to: no checkpoint or shipment has those steps.
- To replay a whole run, as the judge and `sw.serial()` must, read `files` and take its segments in order.

The loop's end is `steps`, `seconds` or `sw.Stop`. While it waits for files it must give results to `on_result` and save, so the wait belongs in the loop, and not in an iterator.

## Finding new files

This is the one cost that can grow, since a folder cannot say what is new. With 100,000 files in one local folder, `os.listdir` took 54 ms, our own listing 320 to 370 ms since it asks each entry's kind, and a `stat` of the folder 0.03 ms. A bucket takes 100 requests in series.

| Where | Several times a second | In the background, with a tenth of the time |
|---|---|---|
| A folder | `stat` the folders that have changed lately, and list those that have again | All of it |
| A bucket | List from the greatest name so far | All of it |

So a file that sorts late, or lands in a new partition, costs nothing for the old ones. Any other is late by one sweep, and never skipped. Names are held against `files` by lookups, and the client remembers only their hashes.
A start has to sweep once, but can train on the newest files meanwhile unless `order="time"`. A Delta table's log replaces both columns.

## Files that are not right

| The file | What happens |
|---|---|
| Has no footer yet, or is empty | It is waited for, and later files go ahead. Once it has not changed for `patience`, the loop raises and names it |
| Lacks a column, or has another meaning for one | The loop raises before taking it. The meanings are in the first page of today's ledger, which stays |
| Has a known path and another footer | The loop raises, as `only_new` does |
| Is new, while a known one has gone | The same, unless `files_expire`. The [samples](evidence-of-copied-rows.md) do not scale to this, so a folder that is compacted needs a table's log |
| Fails in a step | `StepFailed`, and the position stays. The user mends it, or a step of its own drops the rest of the segment and says so |

## Order of work

1. `ReadSegment`, in `graph` and `data`, held to `ReadBatch`'s bits for one segment.
2. The variables and the step that takes files in, on `sw.serial()`, in `test_data_histories.py`.
3. The wait and the replay in `_fit`, and then the listing.
4. A deadline for saves, without which publishing misses 5 s at the main job's rate.
