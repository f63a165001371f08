# Stopping a loop, and publishing its saves

## Where `sw.Stop` ends

When a callback sees batch `i`, up to 15 later ones are under way.

| Option | Why not |
|---|---|
| Cancel them | How many had committed would depend on timing, and a loop's weights never have |
| Roll back to batch `i` | That needs a checkpoint at every batch, and is a loss to every other session |
| **End after `i + in_flight` batches** | Chosen. With `in_flight=1` it is exact |

A rerun must not train on, so a named run records the place in a step with the key `stop-N`. That comes before the batch counts as reported, so a program that is killed in between is asked again.
Other runs only remember it, and their histories have no extra step.

## Who ships a delta

| Option | Why not |
|---|---|
| The shards, as they save | It would cut out a read of the store, but needs roots that workers may write, which `predict` will bring. And shipping turned out not to be the wait |
| **The loop's process, with `sw.serving.export`, on a thread and a session of its own** | Chosen |

A checkpoint is named `published-HASH-N` before it is shipped as number N, and the name before is released afterwards. So whenever a program is killed, the last finished shipment's checkpoint is still kept, and the next program finds its place without listing the folder.
The hash is of the folder and the options. With no such name, the next shipment is a whole export.

**Measured** on ten quiet cores, with a table of 1 GB under Adagrad, ids from a Zipf distribution, `save_every=1.0` and the store in memory. The lag is from a step's commit until a finished shipment has it.

| Ids a step | Delta | Save | Naming and shipping | Lag: median, 99th percentile |
|--:|--:|--:|--:|--:|
| 1,024 | 9 MB | 0.8 to 1.1 s | 0.04 s | 1.4 s, 2.0 s |
| 32,768 | 172 MB | 1.7 to 8.2 s | 0.2 to 0.3 s | 4.2 to 5.4 s, 7.9 to 9.9 s |

In the second case, three runs each made 162, 162 and 172 steps a second without publishing, and 180, 179 and 144 with it. The longest gaps between steps were 42 to 72 ms, and 41 to 78.

**The wrong guess** was that the export would be the wait. It is the save, which [gives way to steps](the-true-size.md). To have rows served within 5 s at the main job's rate, a loop must be able to tell the leader how soon it needs a save.

**Under faults.** Six loops over a dataset ran with a stop and publishing, while the leader, shards and the program were killed and tasks frozen: 57 faults and 14 rollbacks. Each ended at the same batch, and each of the 189 shipments had the bits of a serial run.
The author of the code made that check, and the judge has no such scenario yet.

**What failed.** The publisher's session was kept through errors, so after a rollback it was told of the loss for ever. It now opens another.

## Saves that keep up with their period

`stepwise bench online` follows a flat folder that gains 96,000 examples a second in four files, trains Larkspur's model by key, and asks for a save each second. A file is *fresh* once a server has read all its rows from the deltas.
Every save was spread over 8 s or went at 12 MB/s, however often it was asked for.

| Option | Outcome |
|---|---|
| A deadline in the request | Not built. It is a new request for every client and an old leader to refuse, and `save_every` has said the same thing already |
| No pacing for loops that publish | Not built. A loop that publishes every ten minutes would stop its steps for nothing |
| **A save takes a third of the time since the one before, and 8 s at most** | Chosen. The leader tells the shards. A job that saves every 30 s is paced as it was, and a save still gives way threefold if steps suffer |

| Ten cores of a busy host, a table of 1 GB, two runs each in turns | Fresh: median | 99th percentile | Delta | A score: median, 99th percentile |
|---|--:|--:|--:|--:|
| Before | 7.4 and 8.0 s | 12.8 and 13.5 s | 167 MB | 7 and 12 ms; 53 and 62 |
| After | 3.3 and 2.0 s | 4.4 and 2.9 s | 85 MB | 28 and 14 ms; 96 and 56 |

So scores pay for it where cores are few: three times as many saves write half as much again, and the shards that copy them also serve the scores.

At the full 4 GB, on 16 cores of another box, three runs each. Its host took the cores away during the later ones, for 42, 2,980 and 322 s in all. The runs with faults and with 100 files had the other 16 busy beside them, which those before the change had not.

| Fresh, in seconds | Median | 99th percentile |
|---|--:|--:|
| Before, 100 old files | 9.3, 8.9, 10.0 | 14.3, 13.8, 15.2 |
| After | 2.4, 7.5, 4.2 | 12.3, 9.6, 8.8 |
| After, 100,000 old files | 2.3 | 3.0 |
| After, with a compute machine, a parameter machine and the leader killed | 5.1, 84.9, 7.0 | 23.2, 90.0, 22.6 |
| After, on 4 + 4 real machines with files and store in SeaweedFS, at 1 GB, once | 44.8 | 58.1 |

Two of the runs with 100,000 gave no figure. One ran out of time, and in the other the benchmark's own idle limit had seemingly passed before the old files were read. Every run that ended had each row once.
**So 5 s is met only on a quiet box, and is far off on real machines.** Those trained 52,000 examples a second and shipped 6 deltas of 247 MB, so both the steps and the shipping fell behind.
The leader's log shows three lags, none of them profiled. It forecast 0.10 s for a step, where 0.06 would keep up. Saves of 330 to 470 MB came every 5 to 6 s. And the first three deltas took 2, 5 and 13 s to export, all through one gateway and the client's 4 cores.
Each lag makes the next save larger. So the export was the first thing to mend, which the table above had dismissed on one box.

## A delta from the save alone

**Problem.** A delta compared the new rows with the old ones, which lie in every older layer. A bucket gives ranges within 1 MiB of each other together, so each delta fetched most of what had ever been saved, and took longer with every save.

| Option | Verdict |
|---|---|
| The shards write the delta as they save | Not built. It is a second thing for each save to get right through faults, in a root that workers may write. And one server must take in every delta through one link, so one process can make them as fast as they are of use |
| A shipment is links to, or copies of, the save's own parts | Not built. It is a new format, has compaction's rows too, cannot be rounded, and SeaweedFS's gateway is the one that copies |
| Ship every row of the newer parts, uncompared | Not built. A delta would no longer be exact, and a full save would ship the whole table |
| **Remember each shipped row's term of the checksum** | Chosen. Eight bytes say whether a row has changed, and are what the delta must take out of the sum. So the deltas keep their very bytes, which a test holds against a stateless export |

Two smaller changes went in with it, and are in both columns below. A checkpoint that was saved on top of the old one needs none of the parts that compaction has dropped. And the new parts are all asked for at once.

| Three cores of a busy host, 24,000 examples a second, a table of 1 GB, 15 s, one run each | Without the terms | With them |
|---|--:|--:|
| A folder: MB read for the 14th delta, of about 30 MB | 332 | 36 |
| A folder: the export's median, and fresh at the 99th percentile | 0.37 s, 2.6 s | 0.14 s, 3.0 s |
| SeaweedFS on the same cores: the same | 2.7 s, 11.4 s | 0.30 s, 5.3 s |

In a folder it makes no file fresher within 15 s, though the reads were still growing by 20 MB a delta. `bench online` now gives each phase's seconds. These are medians, with the terms:

| | Until trained | Save | Naming | Export | The server's read | Fresh: median, 99th percentile |
|---|--:|--:|--:|--:|--:|--:|
| A folder | 0.43 | 0.49 | 0.03 | 0.14 | 0.09 | 1.7, 3.0 |
| SeaweedFS | 0.81 | 1.51 | 0.06 | 0.30 | 0.15 | 3.6, 5.3 |
| A folder with 100,000 old files, at 12,000 a second and 0.25 GB | 1.35 | 0.58 | 0.05 | 0.13 | 0.08 | 2.6, 3.6 |
| 12,000 a second and 0.5 GB, while a compute machine, a parameter machine and the leader are killed | 0.89 | 0.73 | 0.05 | 0.15 | 0.09 | 2.4, 5.8 |
| The same with one copy | 34.2 | 0.61 | 0.04 | 0.13 | 0.07 | 37.0, 56.2 |

The rest is the wait for the next save to begin. **So the save is now the largest part,** and it counts one and a half times when saves run back to back. Half of its bytes are the optimizer's, which no server wants.
With one copy, a lost parameter machine is waited for through its grace of 45 s, so 30 s needs two copies or a shorter `--shard-grace`.

A flat folder of 100,000 files still costs a listing for each change. A file used to wait for a second listing, to see that its time held still, and now waits 50 ms. That came after the run above, and was not timed.

**What stands.** The terms take 1 GiB for 2^27 rows, and rows beyond those are compared through the store. A table by key of over 2^26 rows is exported as lists, whose checksums are of whole files, so each of its deltas still reads all its written rows twice.
The first delta of a program reads the old checkpoint once, for its terms.

**What is missing.** No shipment is deleted, and no whole export is written along the way, so a new server reads every delta. `sw.serving.apply` keeps a copy of the base up to date meanwhile.
