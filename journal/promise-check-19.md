# The nineteenth check of the promises

A build of `d4741040`, on eight cores of a very busy box, by a model that had written none of it. It checked the five promises of `docs/promises.md`, and those on backups, rows on disk, following, Delta tables, publishing and predictions.
**Nothing was lost without a report, no answer was wrong, and no timed call took over 25 s. One promise of `docs/large-tables.md` is broken.**

## Broken

**A failing disk can end a loop that has two copies.** The page says that a task whose disk fails ends, as in a crash, which a second copy outlasts. But an I/O error on a write is treated as a full disk is.
Steps raise `StepFailed` with "cannot be written: Input/output error", and `sw.fit` ends, though the other copy is sound. A small program showed it in 2 runs of 2. No value is lost or wrong.

## The records

| Records | Runs | Steps checked | Faults | Rollbacks | Broken promises |
|---|--:|--:|--:|--:|--:|
| Two writers, two readers and a saver, with 54,148 calls | 16 | 51,419 | 252 | 22 | The one above |
| `fit` on a followed folder or Delta table, with `publish=`, and then `sw.predict` | 5 | 3,288 | 88 | Not counted | 0 |
| The judge: `accounts` with backups, flat and nested, and `nights` on S3 | 3 | 13,000 | 53 | 8 in `accounts` | 0 |

All were under TLS. The first 21 had three masters, 3 or 4 parameter machines and 4 to 8 compute machines, each in a network namespace. Ten of those had their store on S3, and ten had rows on disk, in tasks of 10 to 24 MiB.
They combined flat and nested exchanges, `cover="backups"`, one and two copies, `sw.op` and `sw.unreplicate`. The loops also had tables by key.

| What failed | How |
|---|---|
| Machines, tasks and leaders | Killed, frozen, or stalled for up to 35 s in spells of 50 to 200 ms |
| Links | Cut both ways or one, from the masters, from other machines or from the client, for up to 36 s. Slow and lossy |
| Disks for rows | Full, stalled, broken or corrupt, for up to 33 s |
| The store | Silent or gone, for up to 34 s |

In the first row, every fetch equalled the serial run's, those of steps that were later undone included. So did the final variables. Each read of a whole table, of up to 143 MB, had the digest of one serial state, no older than the last acknowledged step that stands.
No acknowledged save was undone, and no step stands that had been refused. Each record failed, as it should, when a fetch, a read, a save, a step's number or a time was doctored, or its losses were hidden.

- **Backups and spares.** 77 faults hit owners. Sixteen hit one together with a machine that shared its backups. About 230,000 transfers came first from a backup.
  Every rollback followed the death of a sole copy's task or disk, or its silence for the whole grace. The four records with two copies had none.
- **Reading a lost shard during its grace.** 17 such reads began, and loads used 10. A holder that came back in time lost no step, also when the leader was killed meanwhile. One that did not cost only the steps since a save,
  also with a new leader, a silent store, or a fault of another holder's disk or task. In eight more trials the workspace was restored, restored to other shards, dropped and made again, or given a sparse step during that read. All gave the right rows.
- **Stalling holders.** Shards left one four times, twice with rows on disk, and that lost no step.
- **A full disk** failed steps with its cause, and cost no rollback. No read or save failed for it.
- **Following.** About 76,000 rows were each trained on once, through 8 crashes of the program by SIGKILL and 31 compactions of Delta tables. Three runs read from S3 and published there.
  Each of 69 shipments matched a serial state in its dense weights, and each run's last had all the final weights.
- **Delta tables after a restore.** The loop read compacted commits again, each row once. It raised if their files had been vacuumed, their commits cleaned up, or a row deleted.
- **Predictions.** All five, of 30,001 rows, equalled the serial ones, through 35 faults and a write to the weights during each.

**Not tried.** A machine and its backup that disagree. PyTorch stages, GPUs, `cover="pairs"`, delays, relays, upgrades, a loss of power, and more than 12 machines.
Masters' old or empty disks and stops of the whole cluster came only in the judge's runs, which had no rows on disk. Disk faults were injected at the system calls, not by a real device.
Nothing counted how often a read or a save needed an old version from disk, though both ran beside writes on tables of several times their tasks' memory. Calls of `sw.op` were not counted, and those inside `fit` and `predict` were not timed.

**Runs with no verdict.** Three were cut short by the checker's own limits of space or time: one record on disk, whose faults were repeated on a smaller table, a longer `nights` on S3, and the judge's `tight_recoveries`.
One loop trained nothing, since the checker had not named the store, which `publish=` needs from a user under TLS. The error said so.

The failing write has since been mended, with that program as its test.

## Testers who combined the features

Three models that had written none of it read the code of one group of features each, and combined it with the older ones.

| Features | Losses and wrong answers | Hangs and refusals | Since then |
|---|--:|--:|---|
| Following, publishing, `predict`, Recall and stages | 15 | 12 | All 15 are mended or refused. Still refused: a path that is used again in a followed folder, and an own file that is imported inside a function |
| Rows on disk, and tables by key | 4 | 3 | Mended or refused. `session.export` of a huge table still writes every row |
| Backups, spares and overlap, in about 400 runs | 0 | 2, and one slowdown | Both mended. Backups that are asked for on full links still repeat 40% of the work |

The third did not confirm that packing, grants or shares were at work in its runs. Nobody has combined Delta tables, `sw.unreplicate` or the new way of keeping old versions after reading their code.

## Tests that changed

A second reader, a model that wrote none of them, read the changes to existing tests, judges and checks in `be6739f7..17f21fb3`, and in `1a829368`. It ran nothing. These are looser, or had a fault test's limit, timing, workload or seeds changed.

| Test | Change and reason | Verdict |
|---|---|---|
| The simulator's `errors`, on a full disk | It allows `PlacementError` until 1 s after the disk has room, since the leader repeats a load's failure for that long. The second was added after 2 of 1,500 seeds failed | **Looser, and not accepted.** The check and the guide were fitted to the system. A call that begins after the failure should load again. `sw.fit` does not retry this error, and the promises' table says to mend the program |
| The simulator's `errors`, on a disagreement | It leaves `Invalid` and `Unconfirmed` to `disagreements`, which reads only `Invalid` | **Looser, and not accepted.** Such an `Unconfirmed` needed no cause. The check has since been given that pattern |
| The simulator's `serial` and `errors` | A full disk or a lack of memory may fail a call, since both faults are new | Accepted: each needs its fault. But any task's full disk excuses a call, even one that only reads |
| `test_generated_tight_tasks.py` | A disk is now also full for 2 s. At first "No space left" was allowed at any time | Accepted, now that it is allowed only for steps in flight during those 2 s |
| `no_epoch_or_abort_waits_for_a_laggard…` | A save beside a laggard may take 1 s, where it took none, so that a disagreement is heard first | Looser timing, accepted. It is the price of a fix for a wrong answer, and is documented and tested |
| `every_step_is_staged_whatever_the_order…` | Cases with a post get three rounds of waiting. The others keep one, but are now two in five | Accepted |
| The judge's `tight_recoveries` | Its tables are filled. It then failed while setting up, so the second machine now joins first and the largest table comes first | Workload changed, accepted. The sizes, the faults and the 420 MiB on each task are the same, and the tables are real. That a levelling can leave no room for a table that would have fitted is neither fixed nor tested |
| The simulator's draws | `rows-on-disk` has two more faults, `upgrades` draws later families, owners number up to three, and queued transfers go each turn | Accepted as wider. Old seeds now mean other runs |
| The simulator's `pacing`, which is new | Seed 29 fails and is left out | Accepted as an open bug, which a test of its own holds. Promise 5 is unchanged, and broken there |
| `scripts/remove-rules` | The rules of `laggards` may also be caught by `hosts`. Three new rules that no seed caught were taken out | Accepted, since that is recorded. Those three are not shown to be needed |
| `a_recast_swaps_only_the_machines…` | Pinned to no cover, since a backup hides most of the gain | Accepted. A new test asks the same gain of the default, with owners apart. None asks it with backups and owners among the replicas |
| Three planner tests of hundreds of machines | Pinned to the striped form, which is no longer the default | Accepted. The new defaults have tests, though a repair may add a quarter to their links, and not a fifth, and nothing bounds a delay's frames there |
| `a_new_table_leaves_out_the_third…` | 27 holders of up to six shards, where 35 had up to five | Accepted: the policy changed |
| The planner's `validate` | A post may have registers | Accepted. Other parts still may not, and a post must keep them before it sends |
| Consensus's `copy` | It starts again if a file vanishes, since a killed member's writer still runs | Accepted. Any other error still fails, and no check changed |
| The master's `a_request_over_the_limit…` | It passes over pings, which the master asks for a slow client | Accepted. The test sends none, and the order is still checked |
| `test_so_is_a_small_one_of_old_files`, which is new | Its loop idles for 60 s, not 1 s, since it could end before the file landed | Accepted. The same refusal must come |
| The scorers of `bench online` | They also retry their compile and first step, after a run with faults failed | Accepted. They retry only what the promises say to, and now raise at their deadline |

The rest are as strict or stricter: all six tests of the deleted health policies were ported with their numbers, `1a829368` fills tables that had been empty, `docs/promises.md` is unchanged, and `SECURITY.md` promises more.
