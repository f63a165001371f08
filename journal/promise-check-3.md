# The promises, checked from outside: the third check

Someone who wrote none of the engine repeated [the second check](promise-check-2.md), against the same 89 promises at their full strength. Every node was a process of its own, under TLS and in a network
namespace of its own. At `27d575aa`, 74 rows held, 7 were broken in the runs, and 8 more are broken by the README's other known issues. No run of that commit recorded a lost save, a silent loss
or a wrong value. Three new bugs showed, each a needless error or a pause, and none is fixed there. "Held" speaks only for the cases that were recorded, and for no later commit.

## What ran

"Everything" is the 30 scenarios of `tools/independent/scenarios`, those that are listed below, and six runs of the recorder. Those share out its 31 kinds of episode on S3, and the 28 that need no S3
on a folder. The load was between about 55 and 190 on 32 cores.

| Commit | Seeds from | What | Episodes | Recorded steps | Violations |
|---|---|---|--:|--:|---|
| `c0296ff9` | 296000 | Everything but the later six scenarios, and the 130 programs that first showed the bugs | 82 | 362,806 | Rows 18, 22 and 40, all known |
| `c0296ff9` | 297000 | The same, without the programs | 88 | 399,448 | The same |
| `3a5d3dab` | 297500 | Trials of the later six scenarios, and the recorder's two runs on marks | 32 | 78,497 | Rows 5, 13 and 46, since fixed, and row 42 |
| `733dec14` | 297600 | The scenarios of drains, and of backups at marks | | | None |
| `27d575aa` | 298000 | Everything, the two runs on marks, and the 130 programs | 114 | 351,578 | Rows 18, 22, 37, 40, 42 and 44 |
| `27d575aa` | 298020 | `long_history` again, for the phases that it had not reached | | | None |
| `da9f5e23` | 298000 | Everything, and the two runs on marks | 117 | 413,476 | Rows 18, 22, 37, 40 and 42 |

At `27d575aa` the scenarios' honest user committed 120,641 steps besides. The recorder's faults forced 68 rollbacks, and 34 of its steps could not be replayed, so their values were not judged.

Twelve scenarios were written for this check, and are not in the repository. Six are for the fixes since `92216eb5` and the open bugs:

| Requests | Faults | What must hold |
|---|---|---|
| A step of 8 s, beside endless moves, moves between copies, reshards or cancels; then single moves | An election just before each single move | The step succeeds, no value changes, and no healthy task is refused |
| Three users' warm starts, small and large, and a restore | Two users' files are silent | Theirs end within 30 s and make nothing, and the third's are right |
| 60 nightly programs that end with evaluations, metrics, writes or saves | A full stop, lost shards, empty disks, the store alone, or an election | The next `fit` finds every write and row, or raises `StepsLost` |
| Compiles, reads and writes that would make a variable | The store is away or hung, there is no quorum, or all machines are frozen | They end within 30 s, and only `OutcomeUnknown` may leave the variable |
| Adagrad with `SparseRows` that list rows twice | Machines die | It trains as the dense gradient does |
| A bad step on a dropped variable, and a step just after a save | The store is away | Rows 18, 22 and 40 |

The later six are for the fixes since `c0296ff9`:

| Requests | Faults | What must hold |
|---|---|---|
| A long step, beside one drain after another | None, or its machine or all machines keep freezing | With no fault it succeeds, and otherwise it ends within 30 s |
| Two saves, and a restart | The older manifest lands again, with or without its mark, and a part or a file of history is away | The later save or a refusal, nothing deleted, and that save once the file is back |
| A save to S3 | A backup comes back just before its manifest or its mark, and later every node stops | An acknowledged save is there, or else the backup's is, and the loss is told |
| A write after a save and evaluations | A full stop, and the masters' disks from before the write | The next `fit` raises `StepsLost` |
| An endless step | Its machine hears the masters only in short lulls | It ends within 30 s |
| Steps that spend 35 to 52 s on feeds or fetches | A link of 1,200, 400 or 40 kbit/s | They succeed, and on the thinnest link the step ends within 30 s |

Every manifest now has [a mark](bugs/late_manifest_passes_for_a_backup.md) beside it, which a test could take for the manifest. `damaged_stores` skips the marks. The recorder's episode that puts a backup
back as a save ends takes whichever comes first, and at `27d575aa` that was a manifest. Two more runs had only that episode, and met 14 manifests and 13 marks. One of the 130 programs does miss its case now.

The fixes for forks, local users' credentials, an export's group and access list, large headers, abandoned writes' memory, aborts of a master, a metric's reset and the PyTorch loader's questions and logs were not aimed at.
Only the project's own tests show those.

Of the 130 programs, 126 pass, though one of those now removes a mark and not the manifest. The other four end as they did in the second check. Adapted copies of [all five](cost-of-the-fixes.md) pass.

## What was found

These three are new, and were not in the README at `27d575aa`. None lost anything.

- **Drains that were undone early failed a long step** (row 42). With no fault, each machine was drained in turn beside a step of 12 s, and a drain that had not ended after 4 s was undone. The step got
  `Unavailable` in 3 of 8 such trials, and in none of 4 in which every drain ended. A copy goes on after its drain has been undone, and `are_streams_for_drain` then no longer makes its restarts free.
  A scripted run of the coordinator shows the same. Let each drain end first.
- **A save of a long history was not confirmed, with no fault** (row 42). In `long_history`, the first save after 2.7 million steps with keys of 1 kB raised `OutcomeUnknown` after 25 s, saying that the store had made no headway.
  Its parts took under a second, and so did other workspaces' saves. In a second run, on a less busy machine, the leader wrote 2.7 GB of history for that save, file after file, in 23 s, and it succeeded.
  [Writing history does not count as headway](bugs/save_of_a_long_history_is_not_confirmed.md), as a scripted run of the coordinator shows. Save more often, or save again.
- **A workspace with two copies committed nothing for 31 s beside a machine that ran for 10 ms in every 0.4 s** (row 44), in seed 298005. The leader made new copies of two shards and changed their holders again,
  about once for each freeze, and so began 85 epochs in 29 s. It came out of that by itself, and no call failed. The other such workspace went on after 9 s. [The cause](bugs/slow_standby_is_replaced_for_ever.md) has since been found and fixed.

One more goes beyond what the README says of it.

- **A save got `SaveUnfinished` after 33.1 s** (row 37), in seed 298002, on a store that took 0.5 to 2.5 s over every request. [Unconfirmed saves there are a known issue](bugs/small_saves_crawl_on_a_slow_store.md),
  but this one's error was also late. A save now waits for eight requests in turn after its parts, and another in that episode succeeded after 27.3 s.

Each of these was sought on purpose, at `c0296ff9` and at `27d575aa`, and is in the README's known issues.

- **A step that failed by its own fault made a dropped variable again** (rows 18 and 22). [That is open](bugs/refused_call_keeps_the_variables_that_it_made.md).
- **A step just after a save got `Unavailable` while the store was away** (row 40). [That is open](bugs/training_stops_if_the_store_goes_just_after_a_save.md).
- **Failing steps that write nothing held back another session's step** (row 26). In a separate trial on a local cluster, with one such step every 2.5 s, a step of 3.9 to 5.0 s took 8.9 and 9.2 s.
  [That is open](bugs/cancels_restart_another_sessions_slow_step.md). The recorder's probe of that row passes.

At `3a5d3dab`, a save was acknowledged although a backup had come back just before its mark was written, and the store then lacked it (rows 5, 13 and 46).
[The second look for the manifest](bugs/backup_loses_its_manifest_while_a_mark_is_written.md), in `733dec14`, closed that. Such a save now raises `SaveUnfinished`.

Three alarms were false. When the save above ended `long_history`, the honest user was said to be stuck in a call, which ended 7 ms later. The nightly programs at first restarted a dataset that nothing read yet,
and the backups at marks at first opened a workspace as the wrong user. Both were rightly refused, and were corrected and run with the same seeds.

Of what the second check found, the compile that was told `Unavailable` after making its variables did not come back.
[Made-up values in a module's log](bugs/torch_load_logs_made_up_values.md) are a known issue that no row speaks of. The judges' changes since `92216eb5` were not reviewed here.

At `da9f5e23`, which has [the fix for row 44](bugs/slow_standby_is_replaced_for_ever.md), the same seeds ran again and that row held: in seed 298005 a machine was again evacuated just before another kept freezing,
and neither workspace with two copies went 5 s without a commit. Nothing was lost or wrong, and the violations were those above (rows 18, 22 and 40, the undone drains, and a save on the slow store that succeeded
after 30.9 s), but for one that is new and not fixed there: **a step with a feed of 5 MB got `Unavailable` after 13.5 s on a link of 1,200 kbit/s** (row 42), with one copy of each shard. The leader gave the machine
up in one of five more trials too, whose socket showed why: the feed filled the link's queue and delayed the acknowledgements of the agent's heartbeats, so TCP held the next ones back for over 3 s while the feed was still arriving. [That is open](bugs/large_feed_on_a_thin_link_passes_for_silence.md).

## Each row

The results and the counts of cases are those of `27d575aa` alone. A scenario's rule counts for each row that it speaks of. The known issues that these runs did not meet are put in their rows from reading that commit's README.

| # | Promise | Recorder | Scenarios | Result |
|--:|---|--:|--:|---|
| 1 | A step commits on every shard or none | 627,593 | 120,673 | Held |
| 2 | No read mixes two states | 627,577 | 120,673 | Held |
| 3 | Committed steps have one order | 1,086,076 | 120,673 | Held |
| 4 | Results equal a serial run, bit for bit | 477,253 | 120,677 | Held |
| 5 | Recovery restores the last acknowledged save | 634 | 1,928 | Held |
| 6 | Undone steps are reported | 633,386 | 1,909 | Held |
| 7 | A retried step applies once | 640,767 | 120,641 | Held |
| 8 | An unreachable shard fails a step within 30 s | 376,453 | 130,915 | **Broken** by a known issue that these runs did not meet: [`step_that_faults_keep_restarting_fails_late`](bugs/step_that_faults_keep_restarting_fails_late.md) |
| 9 | No partial results | 361,246 | | Held |
| 10 | Every call ends | 396,228 | 131,170 | Held. One false alarm |
| 11 | Work goes on after faults | 130 | 376 | Held |
| 12 | A master on an old disk catches up first | 36 | | Held |
| 13 | Kept checkpoints load, and are exact | 2,818 | 13 | **Broken** by a known issue that these runs did not meet: [`deletion_lands_in_a_backup`](bugs/deletion_lands_in_a_backup.md) |
| 14 | First values outlast their sources | 2,653 | 8 | Held |
| 15 | A variable crosses to each machine once | 8 | | Held |
| 16 | A session's steps commit in order | 681,234 | 66 | Held |
| 17 | Reads, writes and saves follow earlier steps | 6,558 | | Held |
| 18 | An error means that nothing changed | 6,833 | 107 | **Broken:** [`refused_call_keeps_the_variables_that_it_made`](bugs/refused_call_keeps_the_variables_that_it_made.md) |
| 19 | A retry settles `OutcomeUnknown` | 29,253 | | Held |
| 20 | `ResultExpired` means applied | 242 | | Held |
| 21 | `KeyConflict` is for different work alone | 374,545 | | Held |
| 22 | A bad step harms nothing else | 371,639 | | **Broken:** [`refused_call_keeps_the_variables_that_it_made`](bugs/refused_call_keeps_the_variables_that_it_made.md) |
| 23 | A cancelled step is not applied | 1,091 | | Held |
| 24 | Later pending steps fail together | 1,127 | | Held |
| 25 | A session's end stops its steps | 8 | | Held |
| 26 | A reader holds nobody back | 8 | | **Broken:** [`cancels_restart_another_sessions_slow_step`](bugs/cancels_restart_another_sessions_slow_step.md) |
| 27 | `history()` lists what stands | 318,059 | 285 | Held |
| 28 | No step number is used twice | 744,370 | | Held |
| 29 | No step commits before a loss is acknowledged | 316,658 | | Held |
| 30 | An exact loss is exact | 76 | | Held |
| 31 | `StepsLost.keys` are the run's own | 416 | | Held |
| 32 | Two copies survive a machine or a zone | 24 | 7,242 | Held |
| 33 | Moves, drains and resharding lose nothing | 24 | 4,847 | Held. No hot shard |
| 34 | Other single faults lose no step | 268 | 261,508 | Held |
| 35 | A restart of all masters loses nothing | 12 | | Held |
| 36 | What is confirmed outlasts the masters' disks | 842 | 285 | Held |
| 37 | A silent store fails calls within 30 s | 2,441 | 8 | **Broken:** a save on a slow store got its error after 33.1 s. See [`small_saves_crawl_on_a_slow_store`](bugs/small_saves_crawl_on_a_slow_store.md) |
| 38 | A silent data file fails its step within 30 s | 204 | 1,538 | Held |
| 39 | With no quorum, calls fail within 30 s | 779 | | Held |
| 40 | Training goes on without the store | 3 | 1 | **Broken:** [`training_stops_if_the_store_goes_just_after_a_save`](bugs/training_stops_if_the_store_goes_just_after_a_save.md) |
| 41 | Steps that need no unreachable shard go on | 3 | 4 | **Broken** by a known issue that these runs did not meet: [`three_workspaces_silent_parts_fail_a_fourth`](bugs/three_workspaces_silent_parts_fail_a_fourth.md) |
| 42 | Long work gets no error | | 16 | **Broken:** by drains that are undone early, and by a save of a long history. The known issues [`small_saves_crawl_on_a_slow_store`](bugs/small_saves_crawl_on_a_slow_store.md), [`drains_fail_a_long_step_after_one_brief_silence`](bugs/drains_fail_a_long_step_after_one_brief_silence.md) break it too |
| 43 | A long step finishes, or fails | 2 | 8 | Held |
| 44 | Two copies go on past a slow machine | 12 | 7 | **Broken:** copies were made and dropped for 29 s beside a machine that kept freezing |
| 45 | A save outlives the store's faults | 6 | 3 | Held. Outages of up to four minutes |
| 46 | A confirmed save is whole in the store | 2,200 | | Held |
| 47 | A restore brings back exactly its checkpoint | 2,263 | 285 | Held |
| 48 | Five checkpoints are kept whole | 2,200 | 9 | **Broken** by a known issue that these runs did not meet: [`deletion_lands_in_a_backup`](bugs/deletion_lands_in_a_backup.md) |
| 49 | A damaged part is never loaded | 8 | 5 | Held |
| 50 | A wrong store counts as away | 3 | | Held |
| 51 | A store that is put back is mended | 32 | 8 | Held |
| 52 | A backup undoes no revocation or drop | 225 | | Held |
| 53 | No late write or second cluster undoes a save | 618 | 23 | Held |
| 54 | The store alone recovers every workspace | 32 | 143 | Held |
| 55 | A full save stands alone | 8 | | Held |
| 56 | `reshard` keeps every value | 110 | 16 | Held |
| 57 | An export is one whole state | 3,523 | | Held |
| 58 | What is dropped stays gone | 578 | 285 | Held |
| 59 | `session.write` is one step | 764 | | Held |
| 60 | A warm start copies exactly | 424 | 10 | Held |
| 61 | An unknown version is refused, and nothing deleted | | 10 | Held. The store only, and no peer |
| 62 | `fit` runs each batch once, in order | 116,194 | 93 | **Broken** by a known issue that these runs did not meet: [`fit_trusts_disks_that_were_put_back_to_an_evaluation`](bugs/fit_trusts_disks_that_were_put_back_to_an_evaluation.md) |
| 63 | A crashed program carries on | 105 | | Held |
| 64 | Each Parquet row is used once in a pass | 3,730 | 93 | Held |
| 65 | A bad data file fails its step | 8 | | Held |
| 66 | New files begin at their first batch | 8 | | Held |
| 67 | No NaN reaches a variable | 8 | | Held |
| 68 | A step reads the values from before it | 361,212 | | Held |
| 69 | No choice of the planner changes a bit | 116,041 | | Held. Placers only, on one processor |
| 70 | A retried step repeats its random numbers | 8 | | Held |
| 71 | PyTorch and ONNX models are right, or refused | | 97 | **Broken** by a known issue that these runs did not meet: [`torch_meta_module_that_can_tell_it_is_traced`](bugs/torch_meta_module_that_can_tell_it_is_traced.md), [`torch_branch_that_the_example_does_not_take`](bugs/torch_branch_that_the_example_does_not_take.md), [`onnx_exporter_hides_a_call`](bugs/onnx_exporter_hides_a_call.md) |
| 72 | A workspace is open only to its users | 437 | 6 | Held |
| 73 | Revoked and expired users stay out | 247 | 4 | Held |
| 74 | Only operators operate | 313 | | Held |
| 75 | Users read only under a read root | 8 | | Held |
| 76 | One user fails no other's step | 6,225 | 6,709 | **Broken** by a known issue that these runs did not meet: [`request_that_kills_a_master_at_once_is_not_traced`](bugs/request_that_kills_a_master_at_once_is_not_traced.md) |
| 77 | Quotas and limits hold | 346 | 5 | Held |
| 78 | `owner=` is checked | 307 | | Held |
| 79 | The audit log is complete | 32 | | Held |
| 80 | A node's files are private | 8 | | Held |
| 81 | Certificates are replaced during training | 7,197 | | Held |
| 82 | No node panics or ends by itself | 122 | 44 | **Broken** by a known issue that these runs did not meet: [`request_that_kills_a_master_at_once_is_not_traced`](bugs/request_that_kills_a_master_at_once_is_not_traced.md) |
| 83 | A frozen node that wakes changes nothing | 5,617 | 1,919 | Held |
| 84 | No transfer is taken for another's | 361,212 | | Held |
| 85 | Masters are replaced and nodes upgraded without loss | | 12 | Held. With one release only |
| 86 | Safety depends on no clock | | 981 | Held. Only the time of day was moved |
| 87 | Operations, gradients and optimizers are right | | 151 | Held. A fixed list of formulas and optimizers |
| 88 | A step that fits runs | | 52 | Held |
| 89 | The status shows what is wrong | | 17 | Held |
