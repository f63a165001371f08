# Following files as they land

**Problem.** A dataset's files were attributes of its `ReadBatch`, so a new file was a new graph, a new plan and other work under the same keys. Its ledger was rewritten from a list of all files. A round took 1.3 s at 40 files, and 7 to 9 s at 15,000.
Wanted: one compiled step; each row once through any fault; an exact replay; and a cost for each new file that does not grow with the old ones. [Publishing](stopping-and-publishing.md) has the figures for the whole loop.

## The files become data

| Option | Why not |
|---|---|
| Feed each step its files and rows | Only the client would know what is pending, so a restore or a fork would not carry it, and a resumed loop could not submit its last batch again |
| Have each task list the folder | Replicas would disagree, and a batch would no longer be a function of committed state |
| A variable with every file | Each step would send it, and each reader lay it out |
| A ring of 8 rows of 16 KiB, a table by key of the files ever taken, and a new operation | The first design. The table has to grow, which a running loop refuses; hashes cannot name a file that has gone; and each step would send 32 KiB to 400 replicas |
| **A queue of the *segments* being read, and a log that only grows** | Chosen |

A segment is the files that one step took in. `data::order` lays it out as one epoch, whose number is its first position. So windows, lanes, shuffling and uneven batches needed no new code, and no row waits for a batch to fill.
`ReadBatch` already took a third input. With no files of its own, that is the queue, so the planner, the executor and the protocol did not change. The step cuts the queue to the words in use, which are about 100 bytes a file.

The log is JSON lines in pages that grow fourfold. Its head is its length and a chained hash. The step that takes files in checks that head, so it commits only if its client had seen every earlier record.
That one check is why a row is trained on once, whatever clients believe: no table by key is needed, and the client holds names in a dict. Three programs that follow one folder at once share its rows. The price is a start that reads the whole log.
That step counts on no batch in flight, so one that fails or is skipped cannot take it along. Its keys count upwards, so they are one series in the history's outline.

## Replay

The client's log runs ahead of the workspace's. After a rollback the workspace's head is one of its own, and it commits the same records again. If the program has gone too, its successor may group the files otherwise than in the steps that were lost.
To make even that exact, a segment would have to be durable before its first batch, which costs a save's wait. No checkpoint or shipment has those steps, so we chose not to. `taken` and `take` replay a whole run.

## Finding new files

With 100,000 files in one local folder, `os.listdir` took 54 ms, our own listing 320 to 370 ms since it asked each entry's kind, and a `stat` of the folder 0.03 ms. A bucket takes 100 requests in series.

| Where | Each look | Its stretch of the sweep |
|---|---|---|
| A folder | The times of the folders that changed lately and of 256 others; a listing of those that have changed | 256 files' times |
| A bucket | One page from 500 names before the end of each of the 16 folders last landed in, and one at the very end, all at once | One page |

The first design listed a bucket from its greatest name alone. That misses the commonest layout, random names in an hour's folder, and writers that each have a folder.
A flat folder of 100,000 files is the one case whose cost grows: each change has it listed again, which took 90 to 130 ms where a quiet look took 2 to 3. Looks take half of a core at most.
A backlog of tiny files goes at about 1,000 a second from a disk, and 110 from SeaweedFS on a busy host, nearly all of it in their footers and samples.
`inotify` would spare a flat folder its listing, but hears nothing of other machines' writes to a network's file system, and that is what a cluster reads. It was not built.

## Files that are not right

The first design had a step that dropped the rest of a segment after a bad file, which loses the other files' rows. Two rules replaced it.

- Several files share a segment only while each replica has them in one window. So the first batch decodes them all, and a bad value fails it before any row of the segment has been trained on.
- A loop that starts puts back the segments that no batch has read, if any of their files has changed. So the remedy is to mend or delete the file, and to call `fit` again.

Only a file that is a segment by itself can fail half way, and giving it up then costs no other file's rows. Other batch sizes and replicas take effect by the same rule.

A file is known by its partitions, its footer and 64 KiB at each end. A local one is taken only once its time has held still for a look, since `cp -p` sets that after the last byte.

We first meant to catch a compaction only by the files that it deletes. But it writes first, and the merged file would be trained on within 50 ms. The generated histories' merge, which may keep its parts, could not have passed.
So each new file is searched for [samples](evidence-of-copied-rows.md) of the others.

**What failed.** A loop hung if another program had committed the very record that it had planned: it waited to be asked for the next. Only the test with three programs met that.
And a file that had gone was reported only once no other was waiting to be surveyed, so a busy folder would have stalled in silence. We found that by reading.

## Every file has a sample

At first samples were kept of the last 32 files, the last 32 even ones, and so on: 220 of 100,000, read from the files and never stored. We had assumed that the older files are, the more of them a compaction merges. A repair of two old files does not, and was trained on again.

| Option | Why not |
|---|---|
| Sample every file at each start | 100,000 files are minutes before the first batch |
| Store four witnesses a file, and read the rest on a hit | An eighth of the room, but a merge that drops half of its rows passes once in 16 |
| Hold each new file back until its parts would have been deleted | That is the freshness gone, and a compaction may keep its parts |
| **Commit each whole sample with its file, and keep one index of all** | Chosen. It costs about 400 bytes of log a file |

A search used to build its tables from all the samples that it was given. The index now outlives it, and only the samples of which a witness was seen are judged.
With 100,000 samples, a file of 24,000 rows takes 13 to 14 ms to search, against 5 to 7 with 100, and the index takes 1.2 KB a file. A start builds it in 1.1 s, where one insertion at a time took 5.1 (one run each, in processor time on a busy host).
One rule covers files from nights, from `take`, from a time when files expired, and a change of columns: no segment is taken while a file that should be there has no sample.

## Delta tables

A table is another source of the same records, so the queue, the log, replay and the remedies for bad files are shared. It needs no samples, digests or times.

| How to learn what a commit did | Why not |
|---|---|
| Compare the library's lists of files at two versions | Each commit costs the whole table, and a list does not say whether a new file is a compaction's |
| Go by the operation's name in `history()` | Writers choose those freely. It would be a guess |
| The change data feed | It gives rows and not files, and most tables have it off |
| **The library for a version's files and features, and each commit's own JSON for `dataChange`** | Chosen. A look is two requests, however large the table |

A segment has the version that its last file came from, and not the version up to which the log has been read. So a segment that is put back takes its place in the log along, and nothing else needs undoing.
The second request of a look reads the commit before again. Without it, a table that was deleted and made again would be waited for until it had as many commits, and its first ones skipped.
A `RESTORE` can bring back a compaction's file as new data with no removal, so that one operation is refused by its name.

`only_new` is refused, and not built on the ledger, which would have to guess what the log states. Partitions are still read from paths, so a file whose path disagrees with the log is refused.
A generator of untidy files showed that an empty commit passed for one that adds nothing. A table that is being copied can show such a file, so an empty commit is now waited for, and one that grows is read again.
It has been tried on tables that the `deltalake` package wrote, in a folder and in a scripted bucket, and on none of Spark's.

## What is left

- A file of under about 20 distinct rows is no evidence, here as in a nightly job.
- A file with fewer rows than replicas joins the next, however large, so a bad value there can cost it. To hold it back would starve it among large files.
- Every replica decodes the pages that hold its few rows of a fresh file. With 400 replicas and no page index, that is most of the file each.
- A segment is not shuffled with others, so a backlog of large files is read a file at a time.
- A dataset that stops following must be told once what has been read.
- `drop_remainder` is refused. It would need a segment's last rows to pass into the next.

## On real machines again

The question was whether a delta from the newer saves alone meets the 5 s. This is one run of `8104ba09` for 40 s, on 8 compute and 10 parameter machines of 4 cores, with SeaweedFS on three small ones as the bucket and the store. The hosts were busy.

**The slowest 1% of files took 30 s, and the median 23.** Each row was in the weights once. Training made 68,294 examples a second, so it fell behind the 96,000 that landed, and a file waited 9.2 s at the median to be trained on.
It then waited 12.2 s to be served. A save took 6.3 s, an export of 322 MB 1.5, and reading it 0.7. So the save stands in the way, and no longer the export. Scores took 92 ms, and 205 at the slowest 1%. No machine was killed.
