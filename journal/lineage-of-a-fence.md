# The lineage of a fence

## The problem

[The fence](one-fence.md) rests on the store's giving each token out once. A store that is [put back from a backup](a-store-that-goes-back.md) gives them out again. We had
two suspicions and one known bug, and wrote a scripted test for each before changing anything. All failed, and reading for them showed two more cases.

| Case | What happened |
|---|---|
| A workspace is dropped and a namesake saved. A backup is put back and the log lost, and then the real store returns | The audit saw a manifest under a dropped name, and wrote a new tombstone over the namesake |
| A backup is put back, and the log and all agents are lost. A workspace is saved, and an agent later brings an old memo | The new workspace was dropped. With the token used again, it even had the dropped one's folder |
| A second cluster takes the store, and the first's masters restart before noticing | They took it back. No save was lost, but the second was fenced out for good |
| A second cluster starts on a backup, and so has a lower token than the first | The first took its log for the newer, and nothing stopped it from writing over the second's saves |
| A leader's token is far above the store's | It skipped the fence that the last leader there looks for, and both acknowledged saves |

The common cause is that serial numbers were compared across two histories of the store.

## Options

- **Read the manifest before dropping again.** That mends the first case, but not the second, where the folder is the same.
- **Take tokens from the clock, or start counts at random.** Names would be unique, but still not ordered, and safety would depend on time.
- **Remember the author of each token that the log has held.** A backup from before the log began would then look like a stranger's store.
- **Put the history in the fence.** Chosen. It is PostgreSQL's timeline history, which says for each branch where it left its parent.

## The rules

1. A fence has its token's *lineage*: for each start of the masters, their log's identity and the serial number at which they took over. The log and memos have it too.
2. A log, or a memo's drops, are believed only if the store's highest fence and newest manifest are in their past or their future. Otherwise the masters recover from the store.
3. They leave it alone instead if that fence is of another log *and* another address. Either alone could be their own lost future.
4. A leader creates every fence from the store's highest up to its own.
5. A leader reads its own fence before each manifest. If that is gone, a new coordinator starts, and so comes to rule 2.
6. A drop is a folder and its tombstone's serial number. It covers only older manifests, and is mended by putting that very tombstone back.

It costs one read for each manifest and each election, and one more listing when the masters restart. Fences that earlier builds wrote have no lineage, and are believed as before.
The format's version stays, since those builds read no fence.

## What failed

The first version (the parent of 0b78b3f) passed the five scripted cases and 13,000 seeds of the simulator, which has one cluster and no memos. So `tests/rivals.rs` draws 24 actions at random for two clusters: saves,
drops, elections, old disks, lost logs, stale memos and backups. It failed 34 of 4,900 seeds. The backup had taken away the second cluster's fence, the first had gone on saving under its
old token, and the second took the store for its own past. A lineage must say at which *count* it took over, and not only at which token.

The next try distrusted any store from before the log began. It passed 10,000 seeds, and was wrong all the same: after a lost log, last night's backup would have made a healthy
cluster throw away its live shards. A scripted test now requires that it saves them. With the counts, 10,000 seeds pass, and `./check` runs 100.

`fence_model/backups.rs` then found one more, with four leaders. We had looked for a write that raced a claim only in the leader that made the claim, and that leader can die. Now every
recovery looks.

| Leaders | Manifests | States | In `./check` |
|---|---|---|---|
| 3 | 3 | 135,070 | Yes |
| 4 | 3 | 4,053,089 | With `--ignored` |

The model loses a save without any one of rule 2's holders, its counts, rule 4 or rule 5.

## What it assumes

The store does not go back between a leader's look at it and the write that follows. Nothing in a store that has only create-if-absent could refuse that write. With one cluster that
keeps its log it does no harm. So the guide says to stop the old masters before putting a backup under new ones.

A lineage keeps 256 starts of the masters. A backup that is older than those is believed, as one with no lineage is.
