# The promises, checked from outside: the fifth check

Someone who wrote none of the engine repeated [the fourth check](promise-check-4.md) against the same 89 promises at their full strength, with every node a process of its own, last of all on the final code, `59d4c828`.
There 65 rows held, 9 were broken in the runs, and 15 more are broken by the README's other known issues. In the runs no save was lost, the cluster gave no wrong value, and no new bug showed.
"Held" speaks only for the cases that were recorded.
[The last seeds](last-sweep-of-seeds.md#at-the-final-code) then showed two more bugs, in which unsaved steps are needlessly lost. The rows were not judged again for those.

## What ran

| Commit | Seeds from | The recorder's steps | Its forced rollbacks | Its violations | Scenarios | Their steps | Their violations |
|---|--:|--:|--:|---|--:|--:|---|
| `b9e0fccc` | 302000 | 484,256 | 91 | 0 | 48 | 117,994 | 5, all known issues |
| `f6f4d1d8` | 303000 | 347,773 | 65 | 0 | 48 | 119,212 | The same 5 |
| `59d4c828` | 304000 | 414,795 | 74 | 1, a known issue | 53 | 118,254 | 11, all known issues |

Each time the recorder had all 31 kinds of episode on S3 and all 28 on a folder. It could not replay 12 steps the first time, 6 the second, and none the third. The load reached about 170 on 32 cores, and 195 the third time.
Of the 130 programs that first showed the bugs, 126 pass at `f6f4d1d8` and at `59d4c828`, and [the same four](cost-of-the-fixes.md) end as before.

## The final code, `59d4c828`

These were all the violations:

| How many | What happened | Known issue |
|--:|---|---|
| 1 | A save raised `SaveUnfinished` after 31.5 s, in seed 304002, on a store that took up to 2.5 s over each request. Its 1.3 MB of parts took 7.5 s, and the leader then waited its full 24 s to confirm them. None of the leader's requests failed, and the checkpoint was kept | [Saves crawl on a slow store](bugs/small_saves_crawl_on_a_slow_store.md) |
| 5 | Of 70 loops under faults, five ended with `RuntimeError`. The other 65 equalled an undisturbed run, 37 of them after a loss | [An iterator meets a fault](bugs/fit_ends_if_its_iterator_meets_a_fault.md) |
| 1 | A loop resumed after a crash, and ended without its callback's change | [The callback is not called again](bugs/fit_resumes_without_its_callbacks_step.md) |
| 2 | A large read and a large feed failed after 25 s while the masters' own cables were thin | [They unseat the leader](bugs/large_call_unseats_a_leader_on_a_thin_link.md) |
| 1 | The fourth of four recoveries failed, on a store that took 11 s over each part | [Tries slow a recovery](bugs/tries_slow_a_recovery_on_a_slow_store.md) |
| 1 | A step got `Unavailable` when the store went just after a save | [Training stops](bugs/training_stops_if_the_store_goes_just_after_a_save.md) |
| 1 | A refused step left a dropped variable in place again | [It keeps what it made](bugs/refused_call_keeps_the_variables_that_it_made.md) |

The scenarios seek all but the first. Besides:

- **[The fix for a save's wait](bugs/one_failed_record_ends_a_saves_wait.md) holds.** All twelve saves to a folder that kept vanishing were acknowledged, in 1.1 to 21 s. Before it, eleven gave up.
- **A store that 0.2 wrote was recovered** with no master's disk. It had 40 workspaces with odd shapes, types, names and keys, which then went through more writes, saves, restores and a scrub. All 3,369 comparisons agreed bit for bit.
- **Random programs of loops** ran under 42 kills and faults of disks. The 192 that ended equalled their serial runs, and 29 raised `StepsLost` or `OutcomeUnknown`. Of 354 more that met crashes and restores, 265 ended right, and 89 raised `StepsLost`.

No scenario was written for the other fixes after `f6f4d1d8`, so those to imported models and to the client's account of stalls rest mainly on their own tests.

Rows 5, 46, 51, 53 and 58 counted as held at `f6f4d1d8`. Nothing has got worse there: the same known issues are now read more strictly. [A manifest that lands in a backup a second time](bugs/deletion_lands_in_a_backup.md) lets a save be acknowledged
without its parts, and the leader notices late. [A write to a bucket that has just been replaced](bugs/write_lands_in_a_bucket_that_has_just_been_replaced.md) can undo another cluster's save. And the variable that a refused step keeps had been dropped.

## Before that, at `b9e0fccc` and `f6f4d1d8`

Five new scenarios, which are not in the repository, tried the fixes between those commits, and found two bugs. Both were needless errors that 0.2 has too.

| Requests | Fault | Result |
|---|---|---|
| Three workspaces write, save and restore, through kills and elections | An empty folder, or another cluster's, stands in for the store for up to 3 ms, 5,135 times | No read went back behind any of the 109 acknowledged saves, and the last were recovered from the store alone. The stand-ins were unchanged |
| Twelve saves | The same, with an empty folder | All were kept, but [eleven calls gave up within 2.1 s](bugs/one_failed_record_ends_a_saves_wait.md). **New**, and since fixed |
| Two to six workspaces recover on one task | Each read of a part takes 2 or 11 s, or two parts are silent | Right values, and the silent ones' errors within 25 s. [The fourth of four at 11 s failed](bugs/tries_slow_a_recovery_on_a_slow_store.md), as is known |
| Fetches and reads of 8 MB at 600 kbit/s | The masters freeze or die, or the leader alone freezes | Each call ended within 22 s of the fault, and each step applied once |
| 140 loops whose callbacks, functions and iterators write | Lost shards, lost logs, full stops, elections and freezes | 127 equalled an undisturbed run, 69 of them after a loss. [Thirteen ended because their iterator met the fault](bugs/fit_ends_if_its_iterator_meets_a_fault.md). **New**, and open |

Their first runs had four faults of their own, which were corrected: a wrong user, a race to issue credentials, more workspaces than a user's limit, and a bucket that ignored `Range`.
The recorder's bucket ignores it too, so a task's try of a slow part fails there where S3 would answer it.

## Each row

The counts are those of the runs at `59d4c828`. A scenario's rule counts for each row that it speaks of.

| # | Promise | Recorder | Scenarios | Result |
|--:|---|--:|--:|---|
| 1 | A step commits on every shard or none | 741,161 | 118,278 | Held |
| 2 | No read mixes two states | 741,145 | 118,278 | Held |
| 3 | Committed steps have one order | 1,272,585 | 118,278 | Held |
| 4 | Results equal a serial run, bit for bit | 562,636 | 118,288 | Held |
| 5 | Recovery restores the last acknowledged save | 838 | 2,053 | **Broken** by what these runs did not meet: [`deletion_lands_in_a_backup`](bugs/deletion_lands_in_a_backup.md), [`write_lands_in_a_bucket_that_has_just_been_replaced`](bugs/write_lands_in_a_bucket_that_has_just_been_replaced.md) |
| 6 | Undone steps are reported | 746,144 | 2,045 | **Broken** by what these runs did not meet: [`fit_misses_a_step_that_its_callback_handed_on`](bugs/fit_misses_a_step_that_its_callback_handed_on.md), [`shorter_fit_accepts_the_loss_of_later_batches`](bugs/shorter_fit_accepts_the_loss_of_later_batches.md) |
| 7 | A retried step applies once | 770,238 | 118,254 | Held |
| 8 | An unreachable shard fails a step within 30 s | 442,249 | 122,401 | **Broken** by what these runs did not meet: [`step_that_faults_keep_restarting_fails_late`](bugs/step_that_faults_keep_restarting_fails_late.md), [`buffered_answer_puts_off_the_error`](bugs/buffered_answer_puts_off_the_error.md) |
| 9 | No partial results | 426,371 | | Held |
| 10 | Every call ends | 463,068 | 122,679 | Held |
| 11 | Work goes on after faults | 124 | 450 | Held |
| 12 | A master on an old disk catches up first | 31 | | Held |
| 13 | Kept checkpoints load, and are exact | 3,098 | 13 | **Broken** by what these runs did not meet: [`deletion_lands_in_a_backup`](bugs/deletion_lands_in_a_backup.md), [`write_lands_in_a_bucket_that_has_just_been_replaced`](bugs/write_lands_in_a_bucket_that_has_just_been_replaced.md) |
| 14 | First values outlast their sources | 2,952 | 8 | Held |
| 15 | A variable crosses to each machine once | 8 | | Held |
| 16 | A session's steps commit in order | 807,940 | 67 | Held |
| 17 | Reads, writes and saves follow earlier steps | 7,783 | | Held |
| 18 | An error means that nothing changed | 6,826 | 115 | **Broken:** [`refused_call_keeps_the_variables_that_it_made`](bugs/refused_call_keeps_the_variables_that_it_made.md) |
| 19 | A retry settles `OutcomeUnknown` | 30,612 | | Held |
| 20 | `ResultExpired` means applied | 290 | | Held |
| 21 | `KeyConflict` is for different work alone | 440,249 | | Held |
| 22 | A bad step harms nothing else | 436,824 | | **Broken:** [`refused_call_keeps_the_variables_that_it_made`](bugs/refused_call_keeps_the_variables_that_it_made.md) |
| 23 | A cancelled step is not applied | 1,275 | | Held |
| 24 | Later pending steps fail together | 1,052 | | Held |
| 25 | A session's end stops its steps | 8 | | Held |
| 26 | A reader holds nobody back | 8 | | **Broken** by what these runs did not meet: [`cancels_restart_another_sessions_slow_step`](bugs/cancels_restart_another_sessions_slow_step.md) |
| 27 | `history()` lists what stands | 374,639 | 334 | Held |
| 28 | No step number is used twice | 867,460 | | Held |
| 29 | No step commits before a loss is acknowledged | 373,019 | | Held |
| 30 | An exact loss is exact | 71 | | Held |
| 31 | `StepsLost.keys` are the run's own | 412 | | Held |
| 32 | Two copies survive a machine or a zone | 20 | 7,109 | Held |
| 33 | Moves, drains and resharding lose nothing | 24 | 4,978 | Held. No hot shard |
| 34 | Other single faults lose no step | 264 | 244,484 | Held |
| 35 | A restart of all masters loses nothing | 12 | | Held |
| 36 | What is confirmed outlasts the masters' disks | 782 | 334 | Held |
| 37 | A silent store fails calls within 30 s | 2,435 | 8 | **Broken:** [`small_saves_crawl_on_a_slow_store`](bugs/small_saves_crawl_on_a_slow_store.md). Not met: [`step_that_faults_keep_restarting_fails_late`](bugs/step_that_faults_keep_restarting_fails_late.md), [`parts_silent_in_their_middles_fail_another_workspace`](bugs/parts_silent_in_their_middles_fail_another_workspace.md) |
| 38 | A silent data file fails its step within 30 s | 251 | 1,325 | Held |
| 39 | With no quorum, calls fail within 30 s | 740 | | **Broken** by what these runs did not meet: [`buffered_answer_puts_off_the_error`](bugs/buffered_answer_puts_off_the_error.md) |
| 40 | Training goes on without the store | 4 | 1 | **Broken:** [`training_stops_if_the_store_goes_just_after_a_save`](bugs/training_stops_if_the_store_goes_just_after_a_save.md) |
| 41 | Steps that need no unreachable shard go on | 3 | 4 | **Broken** by what these runs did not meet: [`arriving_step_fails_for_rows_that_it_leaves_alone`](bugs/arriving_step_fails_for_rows_that_it_leaves_alone.md), [`call_behind_a_step_is_not_judged_by_its_own_shards`](bugs/call_behind_a_step_is_not_judged_by_its_own_shards.md), [`parts_silent_in_their_middles_fail_another_workspace`](bugs/parts_silent_in_their_middles_fail_another_workspace.md), [`silent_part_fails_a_workspace_behind_slow_ones`](bugs/silent_part_fails_a_workspace_behind_slow_ones.md) |
| 42 | Long work gets no error | | 41 | **Broken:** [`large_call_unseats_a_leader_on_a_thin_link`](bugs/large_call_unseats_a_leader_on_a_thin_link.md), [`tries_slow_a_recovery_on_a_slow_store`](bugs/tries_slow_a_recovery_on_a_slow_store.md), [`small_saves_crawl_on_a_slow_store`](bugs/small_saves_crawl_on_a_slow_store.md). Not met: [`calls_behind_a_long_answer_run_out`](bugs/calls_behind_a_long_answer_run_out.md) |
| 43 | A long step finishes, or fails | 2 | 8 | Held |
| 44 | Two copies go on past a slow machine | 10 | 7 | Held |
| 45 | A save outlives the store's faults | 10 | 15 | **Broken:** [`small_saves_crawl_on_a_slow_store`](bugs/small_saves_crawl_on_a_slow_store.md) |
| 46 | A confirmed save is whole in the store | 2,276 | | **Broken** by what these runs did not meet: [`deletion_lands_in_a_backup`](bugs/deletion_lands_in_a_backup.md) |
| 47 | A restore brings back exactly its checkpoint | 2,334 | 334 | Held |
| 48 | Five checkpoints are kept whole | 2,276 | 13 | **Broken** by what these runs did not meet: [`deletion_lands_in_a_backup`](bugs/deletion_lands_in_a_backup.md), [`write_lands_in_a_bucket_that_has_just_been_replaced`](bugs/write_lands_in_a_bucket_that_has_just_been_replaced.md) |
| 49 | A damaged part is never loaded | 8 | 5 | Held |
| 50 | A wrong store counts as away | 1 | | **Broken** by what these runs did not meet: [`write_lands_in_a_bucket_that_has_just_been_replaced`](bugs/write_lands_in_a_bucket_that_has_just_been_replaced.md) |
| 51 | A store that is put back is mended | 31 | 8 | **Broken** by what these runs did not meet: [`deletion_lands_in_a_backup`](bugs/deletion_lands_in_a_backup.md) |
| 52 | A backup undoes no revocation or drop | 198 | | Held |
| 53 | No late write or second cluster undoes a save | 822 | 22 | **Broken** by what these runs did not meet: [`write_lands_in_a_bucket_that_has_just_been_replaced`](bugs/write_lands_in_a_bucket_that_has_just_been_replaced.md) |
| 54 | The store alone recovers every workspace | 32 | 151 | Held |
| 55 | A full save stands alone | 8 | | Held |
| 56 | `reshard` keeps every value | 103 | 56 | Held |
| 57 | An export is one whole state | 3,755 | | Held |
| 58 | What is dropped stays gone | 535 | 334 | **Broken:** [`refused_call_keeps_the_variables_that_it_made`](bugs/refused_call_keeps_the_variables_that_it_made.md) |
| 59 | `session.write` is one step | 732 | | Held |
| 60 | A warm start copies exactly | 417 | 10 | Held |
| 61 | An unknown version is refused, and nothing deleted | | 14 | Held. The store only, and no peer |
| 62 | `fit` runs each batch once, in order | 136,420 | 194 | **Broken:** [`fit_resumes_without_its_callbacks_step`](bugs/fit_resumes_without_its_callbacks_step.md), [`fit_ends_if_its_iterator_meets_a_fault`](bugs/fit_ends_if_its_iterator_meets_a_fault.md). Not met: [`fit_misses_a_step_that_its_callback_handed_on`](bugs/fit_misses_a_step_that_its_callback_handed_on.md), [`fit_resumes_and_repeats_a_batchs_change`](bugs/fit_resumes_and_repeats_a_batchs_change.md), [`shorter_fit_accepts_the_loss_of_later_batches`](bugs/shorter_fit_accepts_the_loss_of_later_batches.md), [`fit_misplaces_a_change_after_a_failure`](bugs/fit_misplaces_a_change_after_a_failure.md), [`fit_trusts_disks_that_were_put_back_to_an_evaluation`](bugs/fit_trusts_disks_that_were_put_back_to_an_evaluation.md) |
| 63 | A crashed program carries on | 107 | 7 | **Broken:** [`fit_resumes_without_its_callbacks_step`](bugs/fit_resumes_without_its_callbacks_step.md). Not met: [`fit_resumes_and_repeats_a_batchs_change`](bugs/fit_resumes_and_repeats_a_batchs_change.md) |
| 64 | Each Parquet row is used once in a pass | 4,406 | 181 | Held |
| 65 | A bad data file fails its step | 8 | | Held |
| 66 | New files begin at their first batch | 8 | | Held |
| 67 | No NaN reaches a variable | 8 | | Held |
| 68 | A step reads the values from before it | 426,371 | | Held |
| 69 | No choice of the planner changes a bit | 136,265 | | Held. Placers only, on one processor |
| 70 | A retried step repeats its random numbers | 8 | | Held |
| 71 | PyTorch and ONNX models are right, or refused | | 97 | **Broken** by what these runs did not meet: [`torch_meta_module_that_can_tell_it_is_traced`](bugs/torch_meta_module_that_can_tell_it_is_traced.md), [`torch_branch_that_the_example_does_not_take`](bugs/torch_branch_that_the_example_does_not_take.md), [`torch_tiny_change_before_a_choice_is_unseen`](bugs/torch_tiny_change_before_a_choice_is_unseen.md), [`onnx_exporter_hides_a_call`](bugs/onnx_exporter_hides_a_call.md), [`torch_gradient_is_nan_beside_an_infinity`](bugs/torch_gradient_is_nan_beside_an_infinity.md), [`torch_equivalent_path_fails_a_step`](bugs/torch_equivalent_path_fails_a_step.md), [`torch_slice_of_length_one_fails_a_step`](bugs/torch_slice_of_length_one_fails_a_step.md), [`torch_linspace_fixes_a_length`](bugs/torch_linspace_fixes_a_length.md) |
| 72 | A workspace is open only to its users | 436 | 6 | Held |
| 73 | Revoked and expired users stay out | 207 | 4 | Held |
| 74 | Only operators operate | 330 | | Held |
| 75 | Users read only under a read root | 8 | | Held |
| 76 | One user fails no other's step | 6,665 | 6,521 | **Broken** by what these runs did not meet: [`request_that_kills_a_master_at_once_is_not_traced`](bugs/request_that_kills_a_master_at_once_is_not_traced.md), [`large_call_unseats_a_leader_on_a_thin_link`](bugs/large_call_unseats_a_leader_on_a_thin_link.md) |
| 77 | Quotas and limits hold | 311 | 5 | Held |
| 78 | `owner=` is checked | 295 | | Held |
| 79 | The audit log is complete | 32 | | Held |
| 80 | A node's files are private | 8 | | Held |
| 81 | Certificates are replaced during training | 7,100 | | Held |
| 82 | No node panics or ends by itself | 116 | 54 | **Broken** by what these runs did not meet: [`request_that_kills_a_master_at_once_is_not_traced`](bugs/request_that_kills_a_master_at_once_is_not_traced.md) |
| 83 | A frozen node that wakes changes nothing | 14,910 | 1,924 | Held |
| 84 | No transfer is taken for another's | 426,371 | | Held |
| 85 | Masters are replaced and nodes upgraded without loss | | 12 | Held. With one release only |
| 86 | Safety depends on no clock | | 949 | Held. Only the time of day was moved |
| 87 | Operations, gradients and optimizers are right | | 186 | Held. A fixed list of formulas and optimizers |
| 88 | A step that fits runs | | 52 | Held |
| 89 | The status shows what is wrong | | 17 | Held |

Four known issues fall under no row: [`client_reads_the_whole_dataset`](bugs/client_reads_the_whole_dataset.md), [`torch_load_logs_made_up_values`](bugs/torch_load_logs_made_up_values.md), [`torch_load_of_a_meta_module_advances_the_generator`](bugs/torch_load_of_a_meta_module_advances_the_generator.md), [`torch_traced_part_is_refused`](bugs/torch_traced_part_is_refused.md).
