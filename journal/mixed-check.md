# An independent check of owners, sparse steps, layered saves and warm starts

The [first](independent-check.md) [two](lossless-check.md) checks run one kind of step on a store that keeps what it is given. Since then the engine
has gained several ways to avoid work, and each could serve a stale value: owners cache rows, a sparse step leaves some shards at older
versions, a save builds on earlier parts, and a surviving shard rewinds in memory. `tools/independent/mixed` runs them all on the same few rows.
It was written from the design and the guides, without reading the engine.

```text
PYTHONPATH=tests scripts/uv run python -m independent.mixed run FOLDER --copies 1 --placer flat
PYTHONPATH=tests scripts/uv run python -m independent.mixed run OTHER_FOLDER --copies 2 --placer nested --seed 2
```

## What runs

Three masters and twelve one-task machines in three zones run under TLS, on one box.

| Client | What it does |
|---|---|
| Trainer | Adagrad with owners, 16 steps in flight. Some have a NaN or a bad id, and some are cancelled |
| Meddler | Sparse, dense and whole-variable writes to the trained variables, and a second stream of training |
| Two bystanders | Sparse and whole-variable reads, and writes to another variable |
| Writer | `session.write`, small and through the store |
| Keeper | Saves, full saves, scrubs and restores. Every acknowledged checkpoint is read back at once by `stepwise export` |
| Heir | Starts a larger table from a checkpoint, and a second from that one. It drops the first and goes on reading the second |
| Neighbour | Another user with long products and large tensors, who is revoked and keeps trying to come back |

Tasks, machines, zones and leaders are killed or frozen, often for just long enough to be suspected. Shards are moved and machines drained.
Masters return on old and empty disks. The store is emptied, swapped for another cluster's, hung, put back from a backup, or has bits flipped in a
quarter of its parts.

## How it is judged

The first check finds the order from a log variable that every step writes. That would make every step touch every shard, and so switch off
what is being tested. Here a step's key says what it does, and the order comes from `history()` and `losses()`. A wrong order cannot hide, because
every branch is replayed by `sw.serial()` and every fetch must match.

| Rule | What must hold |
|---|---|
| `serial` | Every fetch, lost steps' too, and the final variables equal the replay bit for bit |
| `saved` | Every checkpoint equals the replay at its step, and stands unless a restore undid it. None is acknowledged while the store is away |
| `warm` | A warm start holds the replay's table at the checkpoint's step, and `rest` around it |
| `once` | No key stands twice, and none that was refused or cancelled commits |
| `order` | Numbers follow real time and each session's order |
| `losses` | Every step that is gone is in a loss, and a run is told to redo only its own keys |
| `lossless` | With two copies, the only rollbacks are restores |
| `access` | Strangers and revoked users stay out |
| `errors`, `bounded`, `progress` | No error that nothing called for, an answer within 30 s, and recovery in the end |

The test doctors a record once for each rule. A step after a gap in a loss that is not exact cannot be replayed, and is counted as `unchecked`.

## What it found

Nine runs of 140 to 200 s, on `fa40007` and on work that followed `14e23dd`, made about 100,000 steps under about 250 faults, on a box whose load average was 90.
One had a table of 77 MB, and one ten times the meddling. No fetch, checkpoint or warm start differed from the replay, no step was lost with two
copies, and the longest wait was 19 s.

It did find that **a store put back from a backup undid revocations**. A new leader took the store's older list of allowances in place of the
one in its log. A leader that stayed never wrote the list again, so a log that was lost much later had the same effect. A workspace whose drop
had been confirmed came back in the same way. The first three checks cannot see this, because their stores never go backwards.

`5067299` mends the revocations, and the two seeds that had shown the fault no longer do. A revocation is still lost if the log goes too before the
leader has noticed, so the judge excuses that for 10 s and counts it. Dropped workspaces still come back.

One finding is open. If the store is put back between a large `session.write`'s upload and its step, the write raises `StepFailed`, which blames
the caller, where `Unavailable` would be right. It is not applied. The `errors` rule reports it, and did so once in all these runs.

## Mistakes in the check

It once reported a save that built on a damaged part after a scrub. The bit had been flipped in a part of a save that was still under way, and a
scrub promises to read only the checkpoints that are kept. The background scrub found it two seconds later. The check now lets that save end before it scrubs.
It also once reported no recovery, because it took the `False` that undoing a drain returns for a failure.

## What it does not check

[A later entry](checking-large-work.md) overtakes this part: the check now has larger shapes, cuts links, and runs on real machines.

The store is a folder, so S3's faults are left to the stored check. No link is cut or slowed. `from_file`, the renewal of certificates and every
target for speed are left out. A checkpoint that is read back while the store is being damaged may fail to load, but may not hold a wrong value.
