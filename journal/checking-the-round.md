# Checking release 0.2

This is what was run on release 0.2 once everything was in, and what it found.

## The simulator

Each part of the release had passed a few thousand seeds by itself. The merged code was then run at a larger scale, three times, over all families.

| Seeds | Failures | Cause | What was done |
|---|---|---|---|
| 24,000 | 1 | A save waited behind other sessions' saves | The judge was wrong, and [was changed](judging-the-time-bound.md) |
| 130,000 | 3 | A task kept a paused save for ever | Mended, as below |
| 511,200, on `db93f33` | **8** | The time bound | Mended [afterwards](waiting-for-the-store.md) |

The last run had 31.8 million steps, 5.0 million faults and 768,556 rollbacks. Every committed step was replayed, and none of its failures is a wrong
answer, a lost save or a step applied twice.

**The paused save.** A task that loses its leader keeps a half-written save, so that the next leader can ask for it again. If the shard's home moved
meanwhile, the next leader finished the save from the other copy, and the first task held its buffers until another epoch began. A task now drops paused
saves when a watermark shows that no save is under way. The three seeds ran the same steps and faults before and after, and now pass.

**The eight that still failed.** [A later entry](waiting-for-the-store.md) overtakes this part. Run one with `./run simulate --family FAMILY --trace SEED`.

| Family | Seed | Call | Waited |
|---|---|---|---|
| `stores` | 70003134 | A step, which committed | 37.9 s |
| `stores` | 70115438 | A compile | 31.1 s |
| `stores` | 70136478 | A save | 31.1 s |
| `stores` | 70453294 | A save | 39.0 s |
| `stores` | 70590462 | A full save | 32.9 s |
| `stores` | 70073566 | A save | 30.3 s |
| `listings` | 70053260 | A save | 30.2 s |
| `slow-steps` | 70536293 | A save | 32.1 s |

Five of the traces were skimmed, and none was followed to its end. In all five the store was hanging, failing or filling on and off. The likely cause is that
the client's patience starts again whenever the leader vouches that a wait is honest work. In 70115438 the leader vouched for 15 s while a request to the
store was silent, and in 70536293 it vouched once between two failures. Some of these may be waits that the promise allows. The judge has been left as it is.

### After the last changes

The merged code was soaked again in batches of 20,000 fresh seeds from 90,000,000, over all families, and the simulator was rebuilt after each fix. The first
1.2 million seeds found nine failures, with seven causes. Each cause in the engine has a scripted test that fails without its fix.

| Family and seed | What went wrong | The fix |
|---|---|---|
| `uploads` 90421445 | **A wrong answer.** A write of every row created its lost variable from the upload, so its values stayed although it failed | A write never creates its variable |
| `zones` 90057375 | A needless rollback. Resumed masters took a copy back, but both witnesses were in the other zone, which then died | A witness stays beside a copy that could be taken back, and a witness's word stands if it dies after speaking |
| `zones` 90249195 | A needless rollback, while the machine of a good copy was still finding the leader | The rollback waits for it |
| `slow-steps` 91054978 | A needless rollback. A kept plan let steps run before any witness had been named | The first witnesses do not wait for every machine |
| `backups` 90519233, 90550497 and 90643588 | A variable that was dropped and made again relied on a first value that the store had lost | It is written again |
| `backups` 90642475 | The cluster fenced itself out for good. Its store had gone back, and an earlier leader's higher fence landed late | No claim is below one that the log has |
| `stores` 90462828 | The simulated store gave the same rows a new checksum | The simulator was mended |

Several came from features that were added
late, so a change of a few lines in the leader deserves the whole soak and not a few thousand seeds.

The last 500,000 seeds, from 91,260,000, all ran on `84f1e06`, with 31.9 million steps, 5.1 million faults and 752,520 rollbacks. **One failed:**
in `uploads` 91719883, a task still held a chore at the end. [A later entry](rare-failures.md) explains and mends that. The judges of answers, saves and time passed on the other seeds.

Two tests on real processes each failed on a machine with a load of 60 to 100, and **neither failure is explained.** They are
`test_a_paused_task_and_a_paused_machine_are_named_everywhere`, which then passed 52 times of 52, and `test_a_call_fails_in_time_if_s3_freezes_during_a_restore`,
which passed in two full runs and five more. For the first, we suspect that a step which waits for a plan to be installed on a paused machine is blamed on the leader's queue.
[A later entry](tests-that-failed-by-chance.md) overtakes this paragraph.

## Real processes

A checker who had written none of the engine [extended the mixed recorder](checking-large-work.md) to large work. It found three faults, which are mended. All five
judges then ran side by side on `015f003`, on one busy machine, with seed 41 and for 110 to 140 s each. Later commits were not part of this run.

| Recorder, and its options | Steps | Faults | Longest wait | Violations |
|---|---|---|---|---|
| Chaos, `--copies 2 --placer nested --hostile` | 38,121 | 42 | 11.0 s | 0 |
| Independent | 28,429 | 50 | 10.8 s | 0 |
| Lossless | 53,393 | 26 | 3.1 s | 0 |
| Stored | 10,701 | 25 | 25.0 s | 0 |
| Mixed, `--shape bulky --links` | 9,624 | 20 | 12.4 s | 0 |
| Mixed, `--shape tight --copies 2 --links` | 28,667 | 15 | 12.4 s | 0 |
| Mixed, `--shape wide --copies 2 --placer nested`, with lost compute machines, leaders and zones | 13,086 | 23 | 4.4 s | 0 |

The shapes `routed`, `summed` and `vast` ran only on earlier commits, with no violation. So did the only run that undid a write in slices.

On 13 real machines, with losses of power, partitions, the store's faults and hostile users, three of the recorders [found no violation](#faults-under-load)
on a build from just before `2504bb3`. The masters' logs showed the third fault there. A shorter run on `e52bd23` showed that it had gone.

### Earlier, on `db93f33`

A checker who had written none of the engine listed the promises from the documents, and [wrote a recorder](mixed-check.md) for what is new. Another
ran the recorders again on `db93f33`.

| Recorder, on one machine | Steps | Faults | Longest wait | Violations |
|---|---|---|---|---|
| Independent | 26,085 | 13 | 2.1 s | 0 |
| Lossless | 36,741 | 24 | 3.3 s | 0 |
| Stored | 5,354 | 15 | 25.1 s | 0 |
| Mixed, four runs | 124,688 | 118 | 16.6 s | 0 |

The mixed judge excused one thing, in one run. Four of 21 revoked users got back in when the store was put back from a backup and the masters' log was lost
within half a second. Nothing then remembers the revocation. The judge excused that for 10 s, and no longer does.

On 60 machines of 4 cores, the independent and lossless recorders found nothing, in 3,264 and 5,386 steps.

## The tests themselves

Someone who had changed none of them read every change to a fault test or a judge. Five had been loosened, most of them by accident, and were tightened
again. The instructive one is that `restore` now rewinds from memory, so a dozen tests that checked what a save had written no longer read the store at all.
They would have passed with every part overwritten.

Nine substitutions in `scripts/remove-rules` no longer matched the source. They were pointed at the new code, and a test now fails when one stops matching. The
script has since been run to its end. One more substitution no longer compiled, and was mended. All 31 removals were then caught, 28 of them within 300 seeds and
the rest within 900. The fence's model caught each of its ten removals again, and passed at all five sizes.

A second review, again by someone who had written none of it, covered the later changes and the judges' move onto one harness. One fault had been weakened more than its
failure called for. The store that is put back spared every first value, though only one that no shard has loaded is beyond mending. It now spares only those, and the promises
name that case. The review also found that the simulator never reordered messages as lanes do, and never wrote in slices. With both forced on, and slices of one row,
24,000 seeds passed. The reordering has stayed as the family `lanes`, which fails 2 seeds of 600 if chores are taken out of their lane. Slices [came later](rare-failures.md#slices-in-the-simulator).

One seed of the last soak (`zones` 90057375) rolled back needlessly. The masters had restarted, and a workspace's only witness had vouched for their log, but it died before the
store had been checked and its word was forgotten. Its word now stands. In case that witness dies before it has spoken, a copy that a new leader would
take back also keeps its machine as a witness. [One rule](choosing-witnesses.md) has since replaced these cases.

Two more seeds of that soak failed. In `uploads` 90421445 a write of every row found its variable gone with the masters' log, and compiling it created the variable from the
uploaded values. The write then failed with `StepsLost`, and yet its values were there. A write now never creates its variable. In `zones` 90249195 a new leader gave up a
copy whose machine was still looking for it, just as the other copy's zone died, and rolled back. The rollback now waits for such a machine until 6 s into the term.

## The last independent check

A checker who had written none of the engine listed the promises from the design and the documents, and compared them with the five judges. No judge on real processes covered
namesakes, range tombstones, a second cluster on one store, or saves that share a checkpoint. And the mixed judge always saves after it has put a store back, so nothing checked that the
leader mends a store unasked. `independent.turnover` now does. Each of its steps leaves a mark of its own and fetches all earlier marks, so every answer says exactly which steps stand.
It can fail: a test doctors a record for nine of its rules, and a real record shows 210 lost saves and 31 undone drops if the judge is not told of the backups that erased them.

**It found one fault, which made saved workspaces unusable.** The masters were stopped, the store was put back from a backup, and the masters were started with their log. That is how an operator would do it.
The leader never noticed, because a start from the disks clears the serial number of each workspace's last manifest, and the audit compared the store with that. The leader then wrote manifests that named files which
had gone, and deleted the backup's own. When the log was lost 12 s later, 26 workspaces could not be opened at all. Only a scrub or a client's save would have mended them in time. The scripted tests had tried this order for drops and
revocations, but not for saves.

- The ledger now keeps that serial number across a start, for the audit.
- A new leader writes a manifest before it can save, so even a loss that was noticed left a spell in which a manifest lacked its history. The history is now written again first. The first version of that started over at each
  audit, and so would never have finished a long history on a slow store.

Each has a scripted test that fails without it. What remains is that the newest checkpoint lacks parts until the new save ends, which [the known gaps](../docs/promises.md#known-gaps) now say. Holding the manifest back would
close that, but no session opens without one, and a large save takes hours.

A review of that fix found two more ways to miss the same loss. Each left the repair to the next scrub, which can be hours away.

- **A manifest hid it.** The audit looks for each workspace's newest manifest every 5 s, and a busy workspace writes a new one every 10 s. One that came first filled the gap. We could have read the last manifest before writing the next,
  but that adds a request to every save. The sweep that follows a manifest lists the older ones anyway, so it now tells the audit if the one that it should delete is not there.
- **An election forgot it.** That a repair was owed was known only to the leader, and its first manifest removed the evidence. It is now in the ledger.

Both have scripted tests, which were made from the reviewer's reproductions.

The next 100,000 seeds had two failures. In `slices` 101607893 that fix made a new leader begin the owed save while its log was still in doubt, and an assertion stopped it. The repair now waits
for the doubt to end. It had also been a false alarm, since an old disk named a manifest that its forgotten future had deleted. So the sweep expects only a manifest that has been written since the masters started.

In `late-writes` 101676235, which also failed before that fix, the judge was wrong. An overtaken reader committed, old disks forgot that record before any client had heard of it, and its run submitted the key again.
Every history that a client saw had the key once. But the judge fills gaps from the longest state that the log ever had, and so counted it twice. It now leaves out a reader that no client saw if its key
is that of its run's next step, and no state of the log has had both. A log that commits a key twice still fails. The first version allowed any later step, and a reviewer showed that it then missed a step that was out of order.

A second review, by reading, left three narrow ways to delay the repair, which the known gaps state. The owed repair is cleared when its save is queued and not when it succeeds, because a save that can never succeed would otherwise
be tried for ever. The sweep's finding is only in memory until the next audit. And a store that is put back between a save's listing and its manifest can lose that save's parts unnoticed.

**Four of the last 580,000 seeds still fail.** None is mended, and no judge has been changed for them. `./run simulate --family FAMILY --trace SEED` shows each.

| Family and seed | What happened | What is known |
|---|---|---|
| `slow-steps` 102014813 | A save that was queued behind its session's own steps got its error after 31.6 s, and the bound is 30 | Machines froze again and again, with one short lull. A ping that fell in it was answered as if all were well, which set the client's clock of 25 s forward. Try renewing the clock only after a longer calm |
| `slow-steps` 102257909 | A step got `Unavailable` after 30.5 s | Not examined |
| `flaky-stores` 102170312 | A run had not finished 120 s after the faults ended, and one of its saves was still unconfirmed after 25 s | Steps and other saves were committing meanwhile, and each write to the store took a second or more. Not examined further |
| `stores` 102212662 | An acknowledged checkpoint could not be loaded, because parts had gone a second after the last listing | The engine asked for no deletion of the part that we followed. Its first write had hung, and the second had succeeded. The simulator acts out a write to a private copy of the store by removing the part from the shared one, so the first write, landing late, probably removed the second's part. That would be the simulator's fault, but it is not proved |

All the runs were on one busy machine, for two minutes each. The steps and faults are those of the run on `d90fdb3`, or on `ecb24a9` for the last three rows.

| Recorder, and its options | Steps | Faults | Longest wait | Violations |
|---|---|---|---|---|
| Chaos, `--copies 2 --placer nested --hostile` | 36,363 | 32 | 20.4 s | 0 |
| Chaos, `--copies 2`, with slow, lossy and cut links and frozen tasks | 106,731 | 51 | 4.4 s | 0 |
| Independent | 30,196 | Not counted | 7.6 s | 0 |
| Lossless | 27,913 | 24 | 7.5 s | 0 |
| Stored | 5,104 | 19 | 25.1 s | 0 |
| Mixed, `--shape bulky --links` | 6,840 | 15 | 7.6 s | 0 |
| Mixed, `--hostile` | 8,021 | 21 | 16.6 s | 0 |
| Mixed, `--shape tight --copies 2 --links` | 28,609 | 16 | 13.8 s | 0 |
| Mixed, `--shape wide --copies 2 --links`, with at least 22 patches for new holders | 11,692 | 18 | 2.1 s | 0 |
| Turnover, with backups and 2,425 drops | 12,689 | 7 | 2.4 s | 0 |
| Turnover, with second clusters, a hung store and lost witnesses | 4,351 | 15 | 25.2 s | 0 |
| The main job on 480 tasks with two copies, whose parameter machine and leader were killed | 323 | 2 | 0.7 s | 0 |
| The same, frozen | 635 | 2 | 0.9 s | 0 |
| Four readers whose Parquet files hang while nodes are killed, by a script that was not kept | 34,250 | 4 | 20.7 s | 0 |
| Turnover, with a backup that is undone and a second cluster on a backup | 7,110 | 9 | 25.1 s | **9**, as above |

After the fix, the run that had failed passed with the same seed, and so did 6,900 seeds of the simulator's `backups` and 4,800 of other families.

No recorder covers a loss of power on this build, a store that is away for 15 minutes, expired certificates, a second cluster on S3, or any figure of speed in the guides. The tests alone cover most of the limits for users.

## Faults under load

Three of [the judge's workloads](../docs/testing.md) ran on 13 machines of 1 to 4 cores, with SeaweedFS as the store and nine hostile users throughout. They ran two at a time,
in two runs of about three minutes. `lossless` and `tickets` stopped before the store's faults began.

| Check | Faults | Steps | Rollbacks that nobody asked for | Longest wait | Violations |
|---|---|---|---|---|---|
| Lossless, with two copies | Losses of power, partitions and freezes, of one machine or master at a time | 7,538 | 0 | 5.8 s | 0 |
| Mixed, with two copies | The same, and then the store frozen for 16 s and cut off for 9 s, with a loss of power or a frozen leader meanwhile | 12,384 | 0 | 25.1 s | 0 |
| Tickets, with one copy | Losses of power on a shard's machine, on every master, and on the whole cluster; an empty disk; a one-way partition | 2,896 | 1 | 9.2 s | 0 |
| Mixed, with one copy and shards of 20 MB | The same, and then the store cut off for 34 s while a shard was lost, and the store killed | 4,137 | 3 | 25.0 s | 0 |

The first wait of 25 s came when one hostile user's rollback deposed several leaders in a row, which [has been mended](checking-large-work.md#what-it-found).
In a third run of 7,244 steps, with four losses of power, the same rollback caused no election and the longest wait was 4.9 s.

`lossless` and `tickets` on 60 machines, and jumps of a real clock, were last run with earlier releases.
