# Versions of a shard: undo, not redo

**Problem.** Up to 16 steps are staged on a shard before the first commits. Each must read its predecessor's
writes, any suffix of them may be aborted, and a save must see one committed version for as long as it takes.

**Options** (chosen by reasoning).

1. *Redo.* Keep the committed shard, and each staged write as a map of changed rows. Every read probes up to 16
   maps before the shard, and every row is written twice: once when staged and once when folded in.
2. *Undo.* Write in place, and keep what was overwritten. A read of the newest version is a plain gather. An older
   version is rebuilt from the leftovers, an abort puts them back, and a commit only drops them.

**Choice: 2.** In training nearly every read wants the newest version, and aborts are rare. For a pinned version
the leftovers are merged so that each row is kept once: a long save costs memory for the rows changed, not for the
steps run. A save also [lets go of the rows that it has passed](saving-under-training.md).

## A version is an epoch and a step

The design had a shard that slept through epochs learn where each of them ended, which is a list that only grows.
Instead a version names the epoch as well as the step, and a new epoch tells each shard the last committed version
of its variable. The shard undoes back to it, or finds that it never had it and throws itself away. That is exact
however many epochs were missed. It also makes generations unnecessary on the workers, since a rollback loads
versions with a new epoch that nothing older can match.

A property test runs random writes, aborts, pins and saves against a model that keeps a copy of every version.
