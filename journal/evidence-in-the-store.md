# Evidence in the store

At `dd8ab6c7` several decisions rested on what the store did not show. Each now needs something that it does. `ledger/manifest/listings.rs` has the rules that the commands and the leader share.

| Decision | It rested on | It needs |
|---|---|---|
| `clean` deletes a file | Its name lacks the present life | Its life is in `replaced`, or its command has been fenced out and no cluster has used it |
| A name opens empty, or a backup is whole | No folder has both history and parts | No file at all, or a drop that is later than the newest |
| A manifest is dropped | A range tombstone does not name it | That, and it has no copy's mark |
| A file is missing | One `ENOENT` | A second, after its folders have been opened |

A workspace whose checkpoints need no file, as one of seeds at step 0, has nothing but its manifest. Nothing can show that a backup lacks that.

## Copies

Four bugs came from a leader that could not tell a copied manifest from a late write of its own store.

| Option | Why not |
|---|---|
| Spare what the listing after a range tombstone shows | It narrows the race, and mends one of the four |
| A new folder for each copy | The cleanest, since no name would come back after a drop. But every path in the manifest would change, and with them the digests of exports. A log that knows the workspace could not fall back on it |
| **Keep the mark until a cluster has written a whole manifest** | A backup can bring a mark back after the workspace was dropped. So beside a backup's mark it does not outrank a remembered drop |

The copies that `dd8ab6c7` made have no mark, so compactions still spare those that an audit has seen.

## Masters with no log

| Option | Why not |
|---|---|
| A store gets its first identity only from a command | Every program that starts a cluster would need a new step |
| Wait for an agent however long that takes | Masters alone must be able to take settings |
| Stop whenever an agent of another store joins | One frozen agent that wakes days later would stop a sound cluster |
| **Wait 4 s for an agent, and heed any that objects until the first workspace exists** | An agent that comes later than both is not heeded |
