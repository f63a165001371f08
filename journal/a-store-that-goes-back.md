# A store that goes back

> [A later entry](lineage-of-a-fence.md) overtakes what this one says of dropping a workspace again, and of masters that restart before they have noticed another cluster.

[The fence](one-fence.md) makes the store the truth when the log is old. Three known gaps were the other way round, or between two truths.

## A store that is put back from a backup

Dropped workspaces came back with the next leader. An idle workspace kept only the backup's checkpoint until somebody saved it. And a check on real processes
let four of 21 revoked users back in: the store was put back, a save was acknowledged, and every process was killed and the masters wiped before the leader's
next look at the allowances.

Each survivor now gives back what it knows.

| Who survives | What it knows | How it is used |
|---|---|---|
| The log | The newest manifest of each stem, and the last 512 drops | `durability/audit` lists the manifests every 5 s, at each election and for each save. What is missing is written again, and no save is acknowledged before the revocations and drops are |
| The live shards | The values | A workspace whose manifest is missing is saved unasked. So is one whose last checkpoint has been damaged for a minute |
| Any agent | The revoked users, those drops and the highest token | It brings them to each leader as a *memo*. A leader that cannot trust its log waits up to 4 s for the first agent before it claims a token |

The token in the memo also closes the case in which a rollback reused a generation, because the backup was from just before another such rollback.

Other ways were weighed by reasoning, and not built.

- *Probe only the newest object that was written.* One read would do, but a manifest that is written between the backup's return and the probe hides the loss.
- *Put the drops in the file of allowances.* One object would then prove them all, but the stored format would need a new version.
- *Give agents the whole file of allowances.* Two copies would then need an order, and serial numbers start again lower after a backup. Revocations and
  drops only ever grow, so memos merge in any order. The price is that quotas follow the backup if the log is lost too.
- *Never take in a workspace that a whole log does not know.* That needs no list of drops, but an operator could no longer repair a damaged manifest.

The first guess was that memos alone would mend the case of the four users. They would not have, since that fault kills the agents too. It is the listing
for each save that does. The recorder's judge excused that case for 10 s, and no longer does.

The simulator's `backups` family puts the whole store back at random moments and then loses the log. Its first version failed one seed in 2,100, by deleting a first value
before any shard had loaded it. Clients were told so truthfully, and no copy was left to mend it from, so the fault now spares first values. That failure also passed for the
detection of a removed rule, until it was read: the family had never looked at the quotas after the log was lost. Now 6 of 300 seeds fail without the audit of the allowances.

A soak then failed seeds 90519233 and 90550497, and this time the system was wrong. The leader remembered the parts of an array for as long as its step stayed
compiled. A variable that was dropped and made again was declared with those parts, which the store had lost, though the step still held the array. The leader
now forgets the parts when it creates the variable, and writes them again for the next one.

Seed 90462828 of `stores` was the simulator's error. A repeated write of a part landed after the part had been deleted, and the simulated store gave the same
rows a new checksum, so a sound part read as damaged. It now keeps a path's checksum for the same rows, as a real one does.

What remains is a store that goes back while the log and every agent are lost. Nobody is then left who knows.

## Many drops

[A later entry](an-owner-for-everything.md#tombstones) overtakes the listing by stem, and tombstones no longer stay for good.

[An attack](a-second-attack.md) made and dropped 5,900 workspaces, and another user's slowest save went from 0.08 s to 1.4 s. There were two causes.

- A workspace that was dropped while a listing was on its way looked as if the store had brought it back. It was dropped again, and the save waited a second for
  another listing, which could meet the same fate. A listing now answers only for the drops that counted when it began, as it already did for the allowances.
- Each save listed every tombstone, though the audit looks only at the stems of the live workspaces, the allowances and the last 512 drops. Once the folder has over eight
  names for each of those, a save has them listed one by one, which finds the same gaps. One such listing runs at a time. The eight is a guess: on S3 a stem costs
  a request, as a page of a thousand names does, but stems are listed together and pages in turn.

Scripted tests show both causes, but the attack did not show a clear gain. On a very busy box, in one run each, the slowest save took 0.47 s beside 4,156 drops
before the change, and 0.47 s beside 6,463 after it. A limit on the rate of new workspaces was not built, since it would only slow that growth.
Tombstones still stay for good, and each election and the paced audit still list them all. Scripted tests cover the listing by stem, since the simulator's stores are too small for it.

## A cluster that was fenced out

It stopped writing, but its next leader claimed a higher token and took the store back. The log now has each token before it is claimed. So a leader whose
log is whole, and who finds a higher fence, knows that it is another cluster's. It records that for good, as does a leader that finds out by writing.

Masters that restart before they have noticed cannot tell another cluster from their own lost future, and take over as any cluster that is started on a store does.
That has since been mended by [the lineage of a fence](lineage-of-a-fence.md).

## A copy that is younger than a save

A save once failed with "the shard is no longer held at that version", after an election and a hand-over. Only the leader that made a copy knows its first
version, so the next may hand a shard over to a copy that is younger than the cut of a save that it has inherited. That is read from the code, since the run could
not be repeated. Putting the version in the log would mend that case, and not the same one after a failover, where no older copy is left. So a save whose shard lacks its
version twice now begins again from the present, as it already did when a shard had let go of its rows.
