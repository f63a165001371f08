# Saving 8 GB every 30 s without anyone noticing

> Chains of increments and periodic full saves have been replaced by [layers](checkpoints-as-layers.md).

**Problem.** On one box, each of `larkspur`'s saves stopped commits for a third of a second, where 100 ms is allowed. It
took memory past 1.5 times the variables, and about 3% of the rate, which is all that it may.

## Not built: a first save that is an increment over the initializer

It seemed that most rows would still have their first values. They do not: at 3,100 steps a minute, 49% of the rows
changed between two saves (an increment of 4.15 GB), and a shard with over half changed writes itself whole. So it would
spare half of one save at that rate and nothing at a higher one, and tie checkpoints to the bits of a random
number generator. **A full save is this job's ordinary save**, and that is what had to become light.

## The pause was the disk's queue

Three threads wrote 200 bytes and synced, as the masters do, beside others that wrote and synced files with direct I/O:

| Writers | Each write | GB/s | Longest sync of a log, ms |
|---|---|---|---|
| None | | | 3 |
| 160, as in a save | 4 MB | 2.4 | 229 |
| 16 | 4 MB | 2.0 | 28 |
| 4 | 4 MB | 1.9 | 13 |
| 4 | 32 MB | 2.4 | 82 |
| 2 | 32 MB | 2.4 | 38 |

The wait is about the bytes in flight over the disk's speed. The log was preallocated already, and this file system has no
journal, so metadata was not the cause. Removing the files held no sync for over 19 ms.

A limit for the whole box needs a lock between processes, and a frozen holder would stop every save. Instead each
writer doubles its writes while they wait under 6 ms and halves them above 12 (`checkpoint/src/stride.rs`). The writes in
flight then add up to about that much of the disk's time, however many writers there are.

## The memory was old rows that no one would read

A pinned version kept the old value of every row that changed until the last shard had finished, in a hash map. But a
save never reads a row twice. Now the watermark lists the running save's pins apart, and a version that has no other pin
forgets the rows behind the save. What is left is kept in blocks of 1,024 rows with a bit for each, so a step pays
one test for a hot row, and a save pays nothing for a row that did not change.

The price is that a shard cannot begin that save again, as it must after its task has frozen or its agent has lost the
leader. It answers `Spent`, and the leader moves the save to the present, as a new leader would. The second try keeps every
row, so it can be resumed as often as it takes. We thought of having the task resume its job, and of writing the old rows
out as one more part; both need more state, and the second writes more.

In the simulator, 111 of 4,000 seeds fail if other pins are ignored. But only 7 reach `Spent`, and none of 24,000 noticed
when a shard was allowed to save a spent version, so that rests on a property test and on `test_large_checkpoints`.

## The pace

A save used to get a growing share of its task's time, which says nothing about a disk or a link. Now it goes at an even
number of bytes a second, to end in 8 s, and each task starts late by a random share of one part. For `larkspur` that is
1 GB/s on one box, and 0.8 Gbit/s from a real parameter machine. **The effect on a real link has not been measured.**

The pace had a flaw: each new leader begins a save afresh. With 300 MB of shards under training, and a leader or a task
killed every 6 s or so, saves gave up after 25 s in two runs of three. So a task that loses two leaders within 20 s now
saves at full speed for the next 20. Three runs then had no failure, one of them killing only leaders. Counting the saves
that each task had lost was tried first, and still failed in that one. What the haste costs commits was not measured.

## Figures

`scripts/measure_checkpoints.py` compares each save with the 6 s before and after it. Old and new took turns on 32 virtual
cores, whose host was busy: 1 to 10 of them were waiting for it. The three changes were timed only together.

| | Before | After |
|---|---|---|
| Steps a minute, calm | 1,498; 3,356, 3,134; 2,410 | 2,690; 3,003, 3,110; 2,107 |
| Written, GB | 8.0; 8.0, 7.9; 8.0 | 8.0; 8.0, 4.2; 8.0 |
| Seconds | 4.7; 3.9, 3.9; 4.9 | 8.4; 8.4, 4.5; 8.4 |
| Longest pause, ms | 278; 288, 289; 350 | 66; 47, 39; 61 |
| The same in the calm around it | 213; 52, 37; 55 | 78; 40, 34; 62 |
| Memory at its peak, GiB | 10.5; 11.7, 11.3; 11.7 | 10.2; 10.2, 10.0; 10.1 |
| Core-seconds | 37; 25, 18; 15 | 10; 19, 11; 11 |
| Cost, as a share of 30 s of steps | 10.0%; 3.7%, 2.7%; 1.6% | 1.0%; 4.4%, 2.1%; 0.0% |

Later, with faster steps, seven full saves in a row cost 2.1, 3.2, 2.5, 3.3, 5.0, 4.3 and 1.9% of the rate, and 12 to 22
core-seconds each, which is 1.2 to 2.3% of the cores. So the pause and the memory are cured, and **the cost is about what it
was**. [Later work](pauses-and-lulls.md#lulls) found where it goes.

## Shards of 15 GB

The first run on a real disk saved at 40% of the bare speed. But the bare writes were of 4 GB and the save of 30. Over
30 GB, on another box, the bare disk gave 1.27 GB/s and the save 72% of that. Between those runs we also stopped syncing
every folder above every part, since each sync flushes the disk. With shards of 6 GB, on a busy box, that took 66, 83 and 64%
to 73, 91 and 69%, in runs that were not alternated.
