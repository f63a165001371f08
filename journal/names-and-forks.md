# Checkpoints that stay, and forks

**Problem.** With every default, last night's checkpoint was retired 153 s into tonight: five are kept, and `fit` saves every 30 s.
A day of bad labels could not be undone.

## Where a name lives

| Option | Verdict |
|---|---|
| A label on the checkpoint (`SavedState`) | A checkpoint that is salvaged from a backup would bring back a name that has moved or been released, and two could have one name |
| A map in `Metadata`, in the same manifest | **Chosen.** A name is unique by construction, and is exactly as durable as the checkpoint. Collection, scrubs and `store_bytes` all follow from the list of checkpoints, so none of them changed |
| Each named checkpoint's part list in a record of its own | Keeps manifests small. But recovery, inspection, salvage and collection would each gain a kind of object that can be missing, and the ledger would hold the lists all the same. Not built |

The price of the choice is that every manifest lists every kept checkpoint's parts, which was estimated at 6 MB a name for a model of 1.2 TB (not measured here).
It is bounded twice: 100 names, and half of the manifest's room. The second matters more. Without it, names could fill the manifest, after which every
ordinary save would be refused.

The ends of loops are kept without being asked for, so they must never cost a save. When a quota or the manifest's size would refuse one, they go first. The first idea was to drop
one and let the save through. That evades the quota for ever, since each loop makes another to drop. Now the store's use is worked out without them, and none goes unless that is enough.

## Exactly the step

An ordinary save moves to a later cut in three places: after a fault that has spent its cut, after a long wait in the queue, and between the stages of a full save. A named save
does not spend its cut, and `catch_up` stops at it. One check, when it has been written, covers whatever is left. A save that is sent to a new leader after later steps have committed finds
its own name by its session and call, which the log keeps; if it had not been recorded, it fails.

`fit` does not need exactness, since only other sessions' steps can get in. If its named save fails, it saves in the ordinary way and names that.

## Forks

A fork is one compiled step that imports every variable. A step's variables are made in one record, which gives all or nothing for free, as imports give leases and the checks of access.
The leader notices that an empty workspace is about to get all of one checkpoint, and notes that in the same record. The alternative, a request that marks the workspace first, cannot tell
a finished fork from a failed one in which somebody then made other variables.

Sharing the source's parts would cost no copy, but a variable would then need files outside its workspace, and a drop or a revocation would have to know of every fork.

In `sw.serial()` a fork by imports lost the initializers, so compiling the model warned that they had changed. It copies the interpreter instead.

On a machine shared with eight other builds (load 55, one run each), a fork of a dense table took 0.54 s at 128 MB and 2.5 s at 1.28 GB, where a restore took 0.23 s and 0.67 s.
So it costs two to four loads: it reads, writes and reads again.

## In the simulator

The families `names` and `named-backups` give, use and release names among other families' faults. One seed in 3,000 broke a rule of the new check itself: naming a retired checkpoint was
refused, and the checkpoint was listed again afterwards. A backup had come back, from which retired checkpoints are salvaged. The check now allows that, if the refusal came within what the backup erased.

## A second look

- **The ends of loops could cost a save after all.** They gave way only to a save in their own workspace, and so refused uploads, and saves in their owner's other workspaces. Now no refusal counts them,
  and each workspace lets its oldest go at a tick while its owner is over the limit. The manifest's bound was sound, and the limit on records never counted checkpoints.
- **A name was of a step, but variables are made, dropped and grown without one.** Saving under the same name after that returned the old checkpoint as if it were the present. It is now refused.
- **A repair forgot which call had given a name,** so that call, sent again, was told that its name was taken.
- **A fork that lost a race added its variables to the winner's.** The leader could not tell it from a warm start. Its imports now say that they are a fork's, and are refused unless the workspace is empty.

The judges' changes were read against the release before. `saved` rightly skips the naming of a checkpoint, which saves nothing, but nothing then checked that call's answer; `names` now does. `imports` excuses a
missing name only because `names` checks it. The rule that was widened for a backup excused any refusal in the erased time, true or not. It now also needs the log to have really lacked the checkpoint.

## Forks by linking

| Where the source's layers go | Verdict |
|---|---|
| Link only the parts that nothing overlays | After any training, everything is overlaid |
| In a first checkpoint of the fork | No new format. But a rollback to no checkpoint would give the bare initializer, in silence |
| **In the first value, whose parts may now overlap** | Store format 7. Loads and exports laid parts in order already |

Forks of forks would pile layers up, so a variable whose parts take over three times its size is still copied.

A link reads nothing, but a fork of a damaged checkpoint must make no variable. So each part is read and checked first, and a fork reads the disk twice. On 8 cores of an overloaded box, `scripts/measure_store.py` gave these seconds.

| | Restore | Fork by copying | Fork by linking |
|---|---|---|---|
| 0.25 GB | 0.14, 0.13, 0.17 | 0.45, 0.43, 0.47 | 0.34, 0.34, 0.29 |
| 2.5 GB | 4.02, 1.28, 1.34 | 3.32, 3.50, 3.25 | 7.06, 3.57, 2.73 |

The copying runs were 25 minutes earlier, beside restores of 0.18 and 1.47 s. So a fork writes nothing now, but still takes two to three loads, and the gain at the larger size is within the noise.
One load would need the check to be the load itself. Its task would then hold a shard that the leader has not made room for.

An index held a first value to the rules of one layer, so a large fork could not be recovered from the store. The tests' 200 seeds missed that, and 4 of 1,500 from 900000 found it.

## Forks that read once

A task now lays the parts down as it checks them, and keeps that *preload* for the load that follows. The load takes it only if its recipe is the very same.

| Who makes room for it | Verdict |
|---|---|
| The leader reserves it, and sends the shard's recipe | Drafted and not finished. It changed a message, and the room had yet to count in quotas |
| **Nobody: it is a cache, which the task drops when a shard or a step needs the memory** | The import's rows, which meant nothing for a fork, name the shard. The leader cancels what is left 3 s after the variables are made |

Each part goes to the task of the shard in which it begins. A shard that also needs a part of an earlier one, a sparse variable and a second copy are still read twice.

These are for a dense table in four shards, after 20 small saves. Old and new ran alternately, three times each with two forks a run, on cores that had about three times as much work as they could do.

| | Bytes read, over the table's | Fork (s) | Restore (s) |
|---|---|---|---|
| 0.12 GB, before | 2.06 | 0.25 to 0.65 | 0.09 to 0.29 |
| 0.12 GB, after | 1.03 | 0.22 to 0.34 | 0.09 to 0.23 |
| 1.2 GB, before | 2.00 | 1.47 to 3.44 | 0.60 to 0.96 |
| 1.2 GB, after | 1.01 | 1.71 to 2.70 | 0.67 to 1.28 |

So a fork reads half as much, which counts where the store's bandwidth is the limit, but **no gain in time was shown on a disk**, and it still took two to three restores. With the store in memory, 1.2 GB took 0.71 to 2.20 s where it had taken 2.13 to 3.17 s, beside restores of 0.64 to 1.25 s. Only four of those runs were in turn.
The links are the first suspect: each syncs a file and a folder, and they share twelve places with the reads.

They were timed later, on six otherwise idle cores, against the time from killing a table's tasks until it can be read. The disk was shared.

| Seconds | Fork | Fork with every `fsync` skipped | Recovery |
|---|---|---|---|
| 0.16 GB, at a load of about 30 (medians) | 0.080 | 0.080 | 0.068 |
| 1.6 GB, the same | 0.59 | 0.60 | 0.50 |
| 1.6 GB, beside a run of all the tests | 0.66 to 1.69 | 0.51 to 1.51 | 0.56 to 0.66 |

So a fork costs about 1.2 loads on a calm disk, and its syncs matter only on a busy one, where it costs 1.5 to 2. Giving it 32 places, or linking after all the reads, gained nothing in either case.
The syncs stay, since a file system without a journal needs the file's own for its count of links. `stepwise bench bulk` now times a fork.

At the end of each `names` and `named-backups` seed, the oldest and newest checkpoints go into a real folder, and the deltas between them must give the full exports.
