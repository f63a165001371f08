# The eighteenth check of the promises

A build of `b56131ac`, on ten cores of a very busy box, by a model that had written none of it. It checked the five promises of `docs/promises.md`, and those on backups, following, publishing and your own code.
**Nothing was lost, no answer was wrong, and no timed call took over 30 s.**

| Records of 12 to 80 s | Runs | Steps replayed | Faults | Rollbacks and restores | Broken promises |
|---|--:|--:|--:|--:|--:|
| One or two writers, a reader and a saver, with 183,956 calls | 25 | 154,426 | 392 | 21 | 0 |
| `fit` on a followed folder, with `publish=` | 7 | 9,642 | 132 | 10 | 0 |

Each had three masters, three parameter machines and 4 to 12 compute machines. Faults were kills, notices and freezes of machines, tasks and masters, up to four machines at once, and drains and moves.
Four runs froze all compute machines, two parameter machines or two masters for 36 s. The whole cluster was killed five times. There were also 8,769 stalls of 3 to 60 ms.

The runs combined both covers, all four exchanges, one and two copies, delays, rows on disk, tables of 2^20 rows and of 2^31 keys, `sw.op`, stages, and failing and cancelled steps.
The fetches of the steps that stand, 18,271 reads and the final variables equalled the serial run. Of the two large tables, only the rows that steps had used were compared. A record with two steps swapped failed, as it should.

- **Backups.** The training plan had them in 23 runs, in which about 230,000 transfers came first from a backup, the reader's included. In one run, 15 faults in turn hit machines with a backup, and no epoch ended.
- **Following.** 907,037 rows were each trained on once, through 42 crashes of the program, 17 of them by SIGKILL. Each of 73 shipments matched a serial state in its dense weights and first 500 rows, and each run's last had the final weights.
  `sw.Stop` at batch 900 gave 916 batches, and two stopped loops stayed stopped.
- **Your own code.** Under stalls alone, a function that is not deterministic ran exactly once in each of 61,397 calls, in the replicas or beside replicas with backups.
  One that raised, crashed, or hung and was cancelled failed only its own step, and changed nothing, 18 times of 18.

**Seen.**

- A PyTorch stage was slow to start on this box: the slowest steps of its four runs took 12 to 29 s. With a fault every 3 s, one run committed only 16 steps. It and another gave `OutcomeUnknown` after 25 to 27 s. Loading PyTorch is the likely cause, but that was not measured.
- Code in the replicas leaves them with no backups even with `deterministic=True`, whose docstring says that a plan may then run it twice. `docs/placement.md` does say so.
- Neither the status nor the `Backups` line of `explain()` names a machine's backup.

**Not tried.** A machine and its backup that disagree. Faults of the network, full, stalled or corrupt disks, old or empty masters' disks, S3, TLS, GPUs, relays, resharding, growth and forks.
A machine and its own backup were sure to fail together only when all compute machines were frozen; kills took two or three at random. Nothing counted reads from disk, though the table and its state outgrew their tasks' memory.
Under faults that restart steps, a function's calls were not matched to attempts. The calls inside `fit` were not timed.

**The checker's own mistakes.** Four runs raised false alarms. One took `Cancelled` for a failure of a good step, two expected `stage_counter` in a serial graph that had no `sw.op`, and one did not expect a rollback after both copies were frozen for longer than the grace.

## Tests that hold less

A second reader went through every test that changed since `3552af84`. The seven that [the last check](promise-check-17.md) found looser are strict again, or their subject has gone. These now hold less:

| Test | How |
|---|---|
| `a_recast_swaps_only…`, `replicas_go_on_the_machines_whose_hosts_steal_least…` and `with_a_fed_batch…`, in the planner | They name the form or the owners that were the default, so they no longer test the default |
| The planner's two tests of twins | Their replacement streams one host at a time, and none stalls a machine. The simulator and real processes do |
| `a_save_ends_in_time_if_the_log_is_lost…`, a known issue | Any late save among 3,000 timings of its scenario shows it, where one seed had to wait 32.1 s |
| `test_a_cluster_that_may_have_other_users_runs_no_code` | Its refusal has gone. Nothing now tests `--insecure` with `--python` |
| The judge's `tight_recoveries` | Its tables were counted by the leader, but never filled. They now are, and are made after both machines have joined, since a levelling had come to refuse the last |

[Rows that take no memory until they are written](unwritten-rows.md) had emptied five more tests of memory or loading, two of them with no failure to show it. Those now fill their tables. The search was by pattern, so there may be others.
