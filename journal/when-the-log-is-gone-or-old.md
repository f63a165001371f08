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

**No witness.** Those three missed an image less than 10 s older than a stop of every agent and client. The
independent check showed it: five acknowledged steps went in silence, and their numbers were used again. So the burden
of proof is now reversed (`workspace/faults/witness.rs`). When the masters start again from their disks, with no running quorum
to learn from, each workspace is in doubt and opens no session until one of these holds:

| | What follows |
|---|---|
| A machine that holds one of its shards has outlived the masters, and knows nothing that the log lacks | It goes on |
| The log says that it was *resting*, and the store has no newer manifest | It goes on. Any loss is exact |
| Neither | It rolls back past all reserved numbers. The loss lists what the log knows, and is not exact |

A workspace rests as soon as all is saved and no step waits, or else after 5 s without a step. Resting is only a record in
the log. The step that ends it waits for one manifest, so a loop that never pauses for 5 s pays nothing. Always reporting
an inexact loss would have been simpler, but a stop just after a save would then have looked like a loss.

The simulator's seeds from 2,000,000,000 on rewind all the masters. They and seed 3215 found a flaw in the first version:
two recoveries could leap to the same generation, if the store had not taken the first one's manifest. A session now
opens only once it has.

Still unprotected, by reasoning. Each needs most masters on old disks, loses nothing saved, and is caught if the session
that saw the steps is the first to return:

- The step that ends a rest waits 2 s at most, since an absent store must not stop training. If everything stops before
  the store is back, and the disks are from that rest, the steps since go unreported.
- Machines hear of a commit up to a second after its client. If they outlive the masters, and the disks are only that much
  too old, the same holds of those last steps.

A resting workspace's old disk may also lack what no manifest has yet (a second's worth, while the store works): a run may be told of a
loss again, or find a dropped variable back.

**Deleting.** A deposed leader may still be sweeping the store. What it may delete is fixed when its manifest is
begun, and excludes every later serial number. A dropped workspace leaves a tombstone for good: otherwise that
leader's late manifest would look like proof that the log is old.

One store folder therefore serves one cluster.
