# When the masters' log is gone, or old

> How manifests are named, compared and deleted was replaced by [one fence](one-fence.md). Witnesses, doubt and rest are as described here.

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
| An agent | An epoch, a watermark or a tally beyond the ledger's | The same |
| A returning session | A step number or generation beyond the ledger's | That workspace alone rolls back, so no user can disturb another's |

**No witness.** Those three missed an image less than 10 s older than a stop of every agent and client. The
independent check showed it: five acknowledged steps went in silence, and their numbers were used again. So the burden
of proof is now reversed (`workspace/faults/doubt.rs`). When the masters start again from their disks, with no running quorum
to learn from, each workspace is in doubt and opens no session until the store is known to have no newer manifest, and then:

| | What follows |
|---|---|
| One of the *witnesses* that the log names has outlived the masters, and knows nothing that the log lacks | It goes on |
| The log says that it was *resting* | It goes on. Any loss is exact |
| Neither | It rolls back past all reserved numbers. The loss lists what the log knows, and is not exact |

A workspace rests when all is saved, no step waits and the store works. Resting is only a record in the log. The step that
ends it waits for one manifest. Always reporting an inexact loss would have been simpler, but a stop just after a save would
then have looked like a loss.

The simulator's seeds from 2,000,000,000 on rewind all the masters. They and seed 3215 found a flaw in the first version:
two recoveries could leap to the same generation, if the store had not taken the first one's manifest. A session now
opens only once it has.

**The last two gaps.** That version left two cases open, and the simulator left them out. Put in, they failed within 20
seeds (a step number used twice), as did five of the tests in `coordinator/tests/old_disks.rs`.

*Machines heard of a commit up to a second after its client.* They could then speak for disks that lacked it. Doubting the log
whenever a machine has staged more than it committed is sound, but after any restart under load that is so with good disks
too. So now machines hear first (`workspace/faults/witnesses.rs`):

- The log names up to two lives of agents as the workspace's witnesses, shard holders if it can. Each is sent the *tally*, a
  count of commits and [all else that clients rely on](what-old-disks-could-hide.md), whenever more of it is durable. Tickets would not do: an overtaken step commits
  without raising the highest.
- Every reply to a session waits until all the witnesses have answered, since a retry or a read tells of a step too. So any
  one can speak afterwards, and `copies=2` still survives losing a machine together with the masters. It costs a reply one
  round trip to an agent: the median of a tiny blocking step went from 1.15-1.24 ms to 1.16-1.49 ms (three alternate
  runs, on a very busy box). Launches do not wait for it.
- A manifest stands in for a witness that is away. A dismissed one counts until there is a newer manifest, or an old disk
  could name it and be believed. This is why doubt never ends before the store has been read.

*The step that ended a rest waited 2 s at most for the store.* No design can have all three of: no loss reported after a stop
just after a save, steps after that save with no store, and no silent loss. The disks and the store would be the same in both
stories. The second had to go: that step now fails with `Unavailable`. To keep this rare, a workspace with unsaved steps no
longer rests (it did after 5 s), nor one whose save failed. The price is an inexact loss if everything stops while it is idle.

Rewinding by a few records under living machines also found a hang, seed 2000001588. The disks lacked only the start of an
epoch, and the new leader's first epoch took the same number. A machine's epoch is now compared with the one that the leader
inherited.

An old disk may still lack a run's acknowledgement of a loss. The run is then told again.

**Deleting.** A deposed leader may still be sweeping the store. What it may delete is fixed when its manifest is
begun, and excludes every later serial number. A dropped workspace leaves a tombstone for good: otherwise that
leader's late manifest would look like proof that the log is old.

One store folder therefore serves one cluster.
