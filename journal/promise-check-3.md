# The promises, checked from outside: the third check

Someone who wrote none of the engine repeated [the second check](promise-check-2.md), against the same 89 promises at their full strength. Every node was a process of its own, under TLS and in a network
namespace of its own. In the end 75 rows held, 4 were broken in these runs, and 10 more are broken by the README's other known issues. No new bug showed, and no run recorded a lost save, a silent loss
or a wrong value. "Held" speaks only for the cases that were recorded, and for no commit after the last one below.

## What ran

"Everything" is the 30 scenarios of `tools/independent/scenarios`, six more that are listed below, and six runs of the recorder. Those share out its 31 kinds of episode on S3, and the 28 that need no S3
on a folder. The load was between about 80 and 180 on 32 cores.

| Commit | Seeds from | What | Episodes | Recorded steps | Violations |
|---|---|---|--:|--:|---|
| `c0296ff9` | 296000 | Everything, and the 130 programs that first showed the bugs | 82 | 362,806 | Rows 18, 22 and 40, all known |
| `c0296ff9` | 297000 | Everything | 88 | 399,448 | The same |

The scenarios' honest user committed 193,717 steps besides. The recorder's faults forced 135 rollbacks, and 50 of its steps could not be replayed, so their values were not judged.

The six scenarios were written for this check, around the fixes since `92216eb5` and the open bugs. They are not in the repository.

| Requests | Faults | What must hold |
|---|---|---|
| A step of 8 s, beside endless moves, moves between copies, reshards or cancels; then single moves | An election just before each single move | The step succeeds, no value changes, and no healthy task is refused |
| Three users' warm starts, small and large, and a restore | Two users' files are silent | Theirs end within 30 s and make nothing, and the third's are right |
| 60 nightly programs that end with evaluations, metrics, writes or saves | A full stop, lost shards, empty disks, the store alone, or an election | The next `fit` finds every write and row, or raises `StepsLost` |
| Compiles, reads and writes that would make a variable | The store is away or hung, there is no quorum, or all machines are frozen | They end within 30 s, and only `OutcomeUnknown` may leave the variable |
| Adagrad with `SparseRows` that list rows twice | Machines die | It trains as the dense gradient does |
| A bad step on a dropped variable, and a step just after a save | The store is away | Rows 18, 22 and 40 |

The fixes for forks, local users' credentials, an export's group, leftover manifests, large headers, aborts of a master and the PyTorch loader's questions were not aimed at. Only the project's own tests show those.

Of the 130 programs, 126 pass. The other four end as they did in the second check, for [the reasons that are recorded](cost-of-the-fixes.md): three no longer reach their case, and one gives its verdict before the bound.

## What was found

Each of these was sought on purpose, and is in the README's known issues.

- **A step that failed by its own fault made a dropped variable again** (rows 18 and 22). [That is open](bug-refused_call_keeps_the_variables_that_it_made.md).
- **A step just after a save got `Unavailable` while the store was away** (row 40). [That is open](bug-training_stops_if_the_store_goes_just_after_a_save.md).
- **Failing steps that write nothing held back another session's step** (row 26). In a separate trial on a local cluster, with one such step every 2.5 s, a step of under 4.1 s took 8.5 and 8.7 s.
  [That is open](bug-cancels_restart_another_sessions_slow_step.md). The recorder's probe of that row passes.

One alarm was false. The first run of the nightly programs restarted a dataset that nothing read yet, and was rightly refused. The scenario was corrected and run with the same seed.

Of what the second check found, the compile that was told `Unavailable` after making its variables did not come back, and no call on a slow store missed the bound.
[Made-up values in a module's log](bug-torch_load_logs_made_up_values.md) are a known issue that no row speaks of. The judges' changes since `92216eb5` were not reviewed here.

## Each row

The counts are of cases in all the runs above. A scenario's rule counts for each row that it speaks of. The known issues that these runs did not meet are put in their rows from reading the README.

| # | Promise | Recorder | Scenarios | Result |
|--:|---|--:|--:|---|
| 1 | A step commits on every shard or none | 1,361,407 | 193,805 | Held |
| 2 | No read mixes two states | 1,361,383 | 193,805 | Held |
| 3 | Committed steps have one order | 2,376,803 | 193,805 | Held |
| 4 | Results equal a serial run, bit for bit | 1,033,122 | 193,807 | Held |
| 5 | Recovery restores the last acknowledged save | 975 | 2,980 | Held |
| 6 | Undone steps are reported | 1,371,794 | 4,457 | Held |
| 7 | A retried step applies once | 1,368,656 | 193,717 | Held |
| 8 | An unreachable shard fails a step within 30 s | 815,590 | 201,792 | **Broken** by a known issue that these runs did not meet: [`step_that_faults_keep_restarting_fails_late`](bug-step_that_faults_keep_restarting_fails_late.md), [`machine_that_hears_late_passes_for_well`](bug-machine_that_hears_late_passes_for_well.md) |
| 9 | No partial results | 783,284 | | Held |
| 10 | Every call ends | 854,409 | 202,238 | Held |
| 11 | Work goes on after faults | 194 | 568 | Held |
| 12 | A master on an old disk catches up first | 67 | | Held |
| 13 | Kept checkpoints load, and are exact | 5,336 | 26 | **Broken** by a known issue that these runs did not meet: [`deletion_lands_in_a_backup`](bug-deletion_lands_in_a_backup.md) |
| 14 | First values outlast their sources | 5,596 | 16 | Held |
| 15 | A variable crosses to each machine once | 12 | | Held |
| 16 | A session's steps commit in order | 1,474,618 | 122 | Held |
| 17 | Reads, writes and saves follow earlier steps | 13,266 | | Held |
| 18 | An error means that nothing changed | 14,981 | 231 | **Broken:** [`refused_call_keeps_the_variables_that_it_made`](bug-refused_call_keeps_the_variables_that_it_made.md) |
| 19 | A retry settles `OutcomeUnknown` | 65,773 | | Held |
| 20 | `ResultExpired` means applied | 471 | | Held |
| 21 | `KeyConflict` is for different work alone | 811,904 | | Held |
| 22 | A bad step harms nothing else | 805,637 | | **Broken:** [`refused_call_keeps_the_variables_that_it_made`](bug-refused_call_keeps_the_variables_that_it_made.md) |
| 23 | A cancelled step is not applied | 2,360 | | Held |
| 24 | Later pending steps fail together | 1,947 | | Held |
| 25 | A session's end stops its steps | 12 | | Held |
| 26 | A reader holds nobody back | 12 | | **Broken:** [`cancels_restart_another_sessions_slow_step`](bug-cancels_restart_another_sessions_slow_step.md) |
| 27 | `history()` lists what stands | 688,537 | 661 | Held |
| 28 | No step number is used twice | 1,637,452 | | Held |
| 29 | No step commits before a loss is acknowledged | 685,831 | | Held |
| 30 | An exact loss is exact | 179 | | Held |
| 31 | `StepsLost.keys` are the run's own | 959 | | Held |
| 32 | Two copies survive a machine or a zone | 46 | 16,179 | Held |
| 33 | Moves, drains and resharding lose nothing | 40 | 10,597 | Held. No hot shard |
| 34 | Other single faults lose no step | 320 | 402,996 | Held |
| 35 | A restart of all masters loses nothing | 24 | | Held |
| 36 | What is confirmed outlasts the masters' disks | 1,584 | 661 | Held |
| 37 | A silent store fails calls within 30 s | 4,490 | 16 | **Broken** by a known issue that these runs did not meet: [`small_saves_crawl_on_a_slow_store`](bug-small_saves_crawl_on_a_slow_store.md), if a slow store counts as silent |
| 38 | A silent data file fails its step within 30 s | 462 | 2,912 | Held |
| 39 | With no quorum, calls fail within 30 s | 1,324 | | Held |
| 40 | Training goes on without the store | 5 | 2 | **Broken:** [`training_stops_if_the_store_goes_just_after_a_save`](bug-training_stops_if_the_store_goes_just_after_a_save.md) |
| 41 | Steps that need no unreachable shard go on | 6 | 8 | **Broken** by a known issue that these runs did not meet: [`three_workspaces_silent_parts_fail_a_fourth`](bug-three_workspaces_silent_parts_fail_a_fourth.md) |
| 42 | Long work gets no error | | 18 | **Broken** by a known issue that these runs did not meet: [`small_saves_crawl_on_a_slow_store`](bug-small_saves_crawl_on_a_slow_store.md), [`warm_starts_crowd_each_other_out_with_large_headers`](bug-warm_starts_crowd_each_other_out_with_large_headers.md) |
| 43 | A long step finishes, or fails | 4 | 16 | Held |
| 44 | Two copies go on past a slow machine | 24 | 14 | Held |
| 45 | A save outlives the store's faults | 34 | 2 | Held. Outages of up to four minutes |
| 46 | A confirmed save is whole in the store | 4,385 | | Held |
| 47 | A restore brings back exactly its checkpoint | 4,539 | 661 | Held |
| 48 | Five checkpoints are kept whole | 4,385 | 6 | **Broken** by a known issue that these runs did not meet: [`deletion_lands_in_a_backup`](bug-deletion_lands_in_a_backup.md) |
| 49 | A damaged part is never loaded | 12 | 10 | Held |
| 50 | A wrong store counts as away | 5 | | Held |
| 51 | A store that is put back is mended | 10 | 16 | Held |
| 52 | A backup undoes no revocation or drop | 175 | | Held |
| 53 | No late write or second cluster undoes a save | 951 | 45 | Held |
| 54 | The store alone recovers every workspace | 48 | 260 | Held |
| 55 | A full save stands alone | 12 | | Held |
| 56 | `reshard` keeps every value | 97 | 32 | Held |
| 57 | An export is one whole state | 7,167 | | Held |
| 58 | What is dropped stays gone | 908 | 661 | Held |
| 59 | `session.write` is one step | 1,267 | | Held |
| 60 | A warm start copies exactly | 792 | 20 | Held |
| 61 | An unknown version is refused, and nothing deleted | | 8 | Held. The store only, and no peer |
| 62 | `fit` runs each batch once, in order | 250,136 | 168 | **Broken** by a known issue that these runs did not meet: [`fit_trusts_disks_that_were_put_back_to_an_evaluation`](bug-fit_trusts_disks_that_were_put_back_to_an_evaluation.md) |
| 63 | A crashed program carries on | 176 | | Held |
| 64 | Each Parquet row is used once in a pass | 8,098 | 168 | Held |
| 65 | A bad data file fails its step | 12 | | Held |
| 66 | New files begin at their first batch | 12 | | Held |
| 67 | No NaN reaches a variable | 12 | | Held |
| 68 | A step reads the values from before it | 783,234 | | Held |
| 69 | No choice of the planner changes a bit | 249,888 | | Held. Placers only, on one processor |
| 70 | A retried step repeats its random numbers | 12 | | Held |
| 71 | PyTorch and ONNX models are right, or refused | | 194 | **Broken** by a known issue that these runs did not meet: [`torch_meta_module_that_can_tell_it_is_traced`](bug-torch_meta_module_that_can_tell_it_is_traced.md), [`torch_fallback_after_a_caught_check_is_dropped`](bug-torch_fallback_after_a_caught_check_is_dropped.md), [`onnx_exporter_hides_a_call`](bug-onnx_exporter_hides_a_call.md) |
| 72 | A workspace is open only to its users | 859 | 12 | Held |
| 73 | Revoked and expired users stay out | 391 | 8 | Held |
| 74 | Only operators operate | 595 | | Held |
| 75 | Users read only under a read root | 12 | | Held |
| 76 | One user fails no other's step | 15,664 | 14,001 | **Broken** by a known issue that these runs did not meet: [`request_that_kills_a_master_at_once_is_not_traced`](bug-request_that_kills_a_master_at_once_is_not_traced.md) |
| 77 | Quotas and limits hold | 609 | 10 | Held |
| 78 | `owner=` is checked | 565 | | Held |
| 79 | The audit log is complete | 48 | | Held |
| 80 | A node's files are private | 12 | | Held |
| 81 | Certificates are replaced during training | 16,367 | | Held |
| 82 | No node panics or ends by itself | 182 | 74 | **Broken** by a known issue that these runs did not meet: [`request_that_kills_a_master_at_once_is_not_traced`](bug-request_that_kills_a_master_at_once_is_not_traced.md) |
| 83 | A frozen node that wakes changes nothing | 43,812 | 4,238 | Held |
| 84 | No transfer is taken for another's | 783,234 | | Held |
| 85 | Masters are replaced and nodes upgraded without loss | | 24 | Held. With one release only |
| 86 | Safety depends on no clock | | 1,799 | Held. Only the time of day was moved |
| 87 | Operations, gradients and optimizers are right | | 302 | Held. A fixed list of formulas and optimizers |
| 88 | A step that fits runs | | 104 | Held |
| 89 | The status shows what is wrong | | 34 | Held |
