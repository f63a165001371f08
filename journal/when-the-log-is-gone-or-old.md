# When the masters' log is gone, or old

**Gone.** A manifest is the ledger's whole record of a workspace, less its sessions and kept fetches. It also
reserves the next ten million step numbers, and is renewed when half are left; so there is one mechanism, not
two, and the store can be away for minutes at any rate we aim at. Recovery rolls back to the manifest's checkpoint,
starts numbering after the reservation, and leaps a thousand generations, since a client may have acknowledged one
that no manifest recorded. A damaged manifest closes its workspace, by name. An older one is never tried.

**Old.** If a lone master, or all of them, come back on old disks, Raft cannot tell. The first version compared the
ledger only with the store, at the start of each term. That misses an image taken since the last manifest, and then
the shards' refusal to rewind looks like an ordinary restart: step numbers would be reused, and if the image was
taken at a checkpoint no loss would be reported at all. So there are now three witnesses:

| Witness | What it shows | What follows |
|---|---|---|
| The store | A manifest newer than the ledger. One is written each term, and every 10 s while steps commit | A new cluster, from the store |
| An agent | An epoch or a watermark beyond the ledger's | The same |
| A returning session | A step number or generation beyond the ledger's | That workspace alone rolls back, so no user can disturb another's |

Still undetected: an image less than 10 s older than the stop, with no save since, when every agent and every
client has restarted too. No saved step is lost then, but the report of the unsaved ones is short, and their numbers
are used again.

**Deleting.** A deposed leader may still be sweeping the store. What it may delete is fixed when its manifest is
begun, and excludes every later serial number. A dropped workspace leaves a tombstone for good: otherwise that
leader's late manifest would look like proof that the log is old.

One store folder therefore serves one cluster.
