# What else old disks could hide

> The rules here about leaps, late manifests, files of history and namesakes were replaced by [one fence](one-fence.md). The table of
> what is tallied still holds.

[Witnesses](when-the-log-is-gone-or-old.md) guarded steps and dropped variables. Seed 10000015144 showed a restore that was
heard of and then forgotten. The first guess was that rollbacks did not raise the tally. That was true, but not that seed's
cause: a workspace that had just been recovered was open to sessions before the store had its manifest, so the next recovery
leapt to the same generation, below the restore's. Both are mended, and every kind of record was then put to the same question.

`Edit::is_tallied` holds the answers, in a match with no default, so a new kind of edit must give one. The context notes each
raised tally itself. It used to be left to whoever made the edit.

| What a client hears of | Before | Now |
|---|---|---|
| A step, a dropped variable | Tallied | The same |
| The loss of a shard | Told at once | Only the store will do. Witnesses were tried first, but a recovery then [left it out of `losses()`](independent-check.md#with-a-store-that-fails) |
| A restore | The restorer waited for the store, but other sessions were told at once | Only the store will do. Witnesses were tried first, but in seed 35000016225 the recovery then brought back steps that the restore was said to have undone |
| A loss that leaps a thousand generations | Sessions already open heard at once, as did new ones after a recovery | Only the store will do, since the next recovery must leap past it |
| A rollback that lost nothing | New sessions took its generation, which an old disk could give to a loss | Sessions know only the generations of losses, so reading still needs no write to the store |
| A new variable, an ended run | A manifest followed within a second | Tallied |
| A checkpoint, a reshard, a list of users | The caller waited for the store, but others could see it sooner | Tallied |
| A new workspace, a confirmed drop | Waited for the store | The same |
| A new named run | Only its first step waited for the store. That was thought enough, until in seed 30000196474 an idle run missed a loss | It opens once the store knows of it. A tally would have held up every other session too |
| An acknowledgement | Can be forgotten, and the run is told again | The same |
| "Not applied" | An old disk has only fewer commits | The same |
| A quota, a priority | Went with the log | In the store before it is confirmed (`grants.rs`). A tally would have cost a rollback, and brought none back |
| A move, a drain | Can be forgotten, and change no value | The same: a known gap |

The price is that a wholly saved workspace answers nothing between such a change and its manifest. While the store is failing,
new connections to it are refused with the store's error, so that the client can say why.

**Witnesses forgot too soon.** Found by reading. An agent let a tally go when its workspace was dropped, and all of them when it
joined another cluster. An old disk could bring either back, and the agent would then vouch for it. It now keeps each until the
workspace has its tombstone.

**Names in the store were used twice.** An old disk that lacks only what no client heard of rightly goes on, but the store may
have heard.

- Seed 10000001992, once the changes above had shifted its timing: a file of history was written for a step that was then
  forgotten, and passed for that of the next step with its number. A file that is already there is now read back, and one that
  differs shows the log to be old. Naming files by their contents would have avoided that rollback, but changed the store's format.
- By reading, and then a test: a manifest still on its way could outrank a later save's. Serial numbers now leap by a million
  when doubt ends.
- Seed 30000003681: an old disk held a recovery that the store had never taken, with a serial number that its failed tries had
  raised above the next cluster's. It went on, and swept that cluster's manifest away. Such a disk is no longer believed.
- Seeds 30001002674 and 30001028787 lost acknowledged saves with no old disk at all: one recovery's manifest, numbered high by its
  failed tries, landed after the next recovery had made the same leap. The first manifest after a leap now keeps the lowest name, and
  leaps go to the next round thousand.
- Seed 35013002086 left a workspace that could not be loaded. An old disk that was still in doubt swept away the parts of a save that
  it had forgotten. That save's manifest then landed, with a higher serial number, and the recovery used it. No part is now removed
  until doubt has ended, and the serial number has leapt.

**An empty namesake.** A first manifest may be on its way when the log is lost, and land after the next cluster has made the
workspace again. The next leader took it for proof of an old log, and rolled everything back. With the tally as it now is, a folder
with only its first manifest holds nothing that a client relies on, and that manifest keeps its name however often it is tried. So
the survey knows such a folder by its listing alone: it is buried if its name is taken, and otherwise taken in by itself.

**The simulator** met the first seed once in 40,000. `--amnesia` keeps the store full across several faults, restores without saving
first, and rewinds or wipes the masters again and again. The old code fails 213 of its first 5,000 seeds.
