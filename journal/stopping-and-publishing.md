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
Each lag makes the next save larger. So the export is the first thing to take off the client, which the table above had dismissed on one box.

**What is missing.** No shipment is deleted, and no whole export is written along the way, so a new server reads every delta. `sw.serving.apply` keeps a base up to date meanwhile.
