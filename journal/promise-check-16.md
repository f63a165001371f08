# The promises, checked from outside: the sixteenth check

A model that wrote none of the product ran 22 records and 63 probes at `040faed7`, from seed 550159. They shared eight cores of a very busy machine, whose load passed 200 on 32 cores. All ended, and none was run again.
Two fixes to the copying of shards came after this run: for [a reopened stream](bugs/reopened_stream_is_resumed_by_its_first_count.md), and for [pending gradients](bugs/pending_gradients_cross_again_and_miss_a_notice.md). Another test pass ran 21 delayed jobs on them, among moves, drains and kills and beside agents of `dd8ab6c7`, and each ended with the serial bits.

**No confirmed step or save was lost unannounced, and no answer was wrong,** in 242,375 calls with 472 faults, and in the probes' 1,153 checks. No new bug was found. One record broke a rule, for promises 63 and 144.

Of the 267 promises, **222 held, 43 are broken and 2 were not judged.** By the run alone, 262 held, 2 broke and 3 were not judged. The other 41 are broken by open bugs, for which no rule of this run failed.

## What ran

A *record* has what clients sent and got back during 80 s of faults, with the two workloads of [the fifteenth check](promise-check-15.md). Each ends by recovering from the store alone, which counts as a fault.
A *probe* starts a real cluster, tries a few promises directly, and compares with NumPy, PyTorch or a plain model. S3 is a stand-in.

| Workload | Faults | Seeds | Calls | Struck | Result |
|---|---|---|--:|--:|---|
| Core | Kills, freezes and cuts of nodes and clients, singly and overlapping | 550159, 550161, 550177 | 36,449 | 57 | Held |
| Core | Masters restart, on their own or old disks; `masters resume`; a new authority | 550162, 550163 | 14,682 | 29 | Held |
| Core | SIGTERM, drains and lost zones | 550164, 550165, 550179 | 37,957 | 48 | Held |
| Core | Clocks jump; packets and answers are lost; connections are reset | 550167, 550171, 550174 | 42,575 | 66 | Held |
| Core | The store or a disk is slow, fails or is away | 550169, 550172, 550173 | 35,386 | 72 | Held |
| Core | Bits of parts are flipped and put right; the store is put back onto itself | 550168, 550176 | 29,886 | 45 | Held |
| Core | Nodes and clients of `dd8ab6c7` beside new ones | 550170 | 16,243 | 15 | Held |
| Features | Overlapping faults, masters' restarts, and put-backs onto itself | 550160, 550166, 550175, 550178 | 20,362 | 105 | Held |
| Features | Bits of parts are flipped and put right, among kills | 550180 | 8,835 | 35 | **63 and 144 broke, in three calls** |

**The three calls.** Machines were killed under a workspace with one copy, while 119 parts of the store had a flipped bit. `sw.fit` raised `CheckpointError`, and named a part whose checksum was wrong.
It did so again 0.2 and 0.6 s after the parts were put right, since the leader keeps a failed load's error for a second (`RELOAD_AFTER`). The fourth call ended the night with the serial run's bits.
The rule allows `fit` no such error, even while parts are damaged, though promise 49 forbids loading them. So we see no bug in the product here. The rule was not changed, and its verdict stands below.

## The earlier run

At `f19ea620` the same probes ran beside 18 records, with 227,331 calls and 386 faults. It gave 260 as held, 4 as broken and 3 as not judged, and did not count open bugs.
[A missing part that came back damaged counted as sound](bugs/damaged_part_counts_as_sound_if_it_was_missing_first.md) (49, 117), and [a home reloaded a damaged part beside its standby](bugs/restarted_home_reloads_a_damaged_part_beside_its_standby.md) (42, 44). Both probes pass now.

Two rules were loosened then. The checker skipped a checkpoint that no call had confirmed, which hid [a bug](bugs/named_save_that_a_put_back_interrupts_spoils_every_later_backup.md) (19, 122). That is fixed, and the skip is gone.
The other change remains: a slow store's time before any other fault counts as work, and not towards the 30 s.

## The promises

A promise counts at its full strength, so an open bug breaks it even where the guides admit the case. Which promises a bug breaks is the model's reading. One open bug, [a missing warning](bugs/changed_large_initial_array_is_ignored_with_no_warning.md), breaks none of the 267.

| Verdict | Promises | By what |
|---|---|---|
| Broken (by a rule) | 63, 144 | The three calls above |
| Broken (lost data) | 5, 13, 135, 139 | [A copy by hand is spoilt by requests under way](bugs/copy_by_hand_is_spoilt_by_requests_under_way.md) |
| Broken (lost data) | 33, 241 | [A rescue keeps a slow destination](bugs/rescue_keeps_a_destination_that_has_become_slow.md) |
| Broken (wrong answer) | 62, 63, 149 | [A finished loop saves first values](bugs/finished_loop_saves_first_values_in_place_of_its_lost_final_save.md) |
| Broken (wrong answer) | 64, 155 | [Common rows are trained on again](bugs/common_rows_sorted_among_new_ones_are_trained_on_again.md) |
| Broken (wrong answer) | 71, 226 | [An ONNX model's frozen weight trains](bugs/onnx_frozen_weight_trains_once_trainable_is_given.md) |
| Broken (wrong answer) | 71, 223 | [A write to a meta weight is lost](bugs/torch_write_to_a_meta_weight_from_elsewhere_is_lost.md) |
| Broken (wrong answer) | 170 | [A changed remainder passes after an upgrade](bugs/changed_remainder_passes_at_the_first_night_after_an_upgrade.md) |
| Broken (other) | 13, 54, 120 | [One file of history costs every checkpoint](bugs/one_file_of_history_costs_every_checkpoint.md) |
| Broken (other) | 18, 22 | [A refused call keeps its variables](bugs/refused_call_keeps_the_variables_that_it_made.md) |
| Broken (other) | 19 | [Small fetches expire with the masters' log](bugs/small_fetches_expire_with_the_masters_log.md) |
| Broken (other) | 37, 40, 103 | [A save ends late if the log is lost while the store fails](bugs/save_ends_late_if_the_log_is_lost_while_the_store_fails.md) |
| Broken (other) | 40 | [The first step after a save needs the store](bugs/training_stops_if_the_store_goes_just_after_a_save.md), and [so can the first write](bugs/first_write_after_a_save_needs_the_store.md) |
| Broken (other) | 41 | [A sparse update of a 16-bit table needs its first shard](bugs/sparse_update_of_a_16_bit_table_needs_its_first_shard.md) |
| Broken (other) | 48 | [A save retires a backup's repair for a moment](bugs/save_retires_a_backups_repair_for_a_moment.md) |
| Broken (other) | 63 | [A loop whose table gains state cannot be resumed](bugs/loop_that_gains_row_state_cannot_be_resumed.md), and [`restart` raises after a loss](bugs/restart_raises_when_a_program_is_run_again_after_a_loss.md) |
| Broken (other) | 73 | [A revocation goes with its last record](bugs/revocation_goes_with_its_last_record.md) |
| Broken (other) | 73, 134 | [A backup without its allowances passes the check](bugs/backup_without_its_allowances_passes_the_check.md) |
| Broken (other) | 76, 82, 236 | [A request that kills a master at once is not traced](bugs/request_that_kills_a_master_at_once_is_not_traced.md) |
| Broken (other) | 77 | [Pending gradients pass a quota](bugs/pending_gradients_of_steps_in_flight_pass_a_quota.md), and [saves and reads pass a task's memory](bugs/saves_and_reads_take_a_full_task_past_its_memory.md) |
| Broken (other) | 98 | [The only sound copy is awaited without end](bugs/machine_with_the_only_sound_copy_is_awaited_without_end.md) |
| Broken (other) | 142 | [An erased workspace cannot be copied in](bugs/erased_workspace_cannot_be_copied_in_once_the_cluster_has_started.md) |
| Broken (other) | 154, 157 | [Another program's weight spoils the record of files](bugs/weight_of_a_scoring_program_spoils_the_record_of_files.md) |
| Broken (other) | 221 | [A load from the meta device advances PyTorch's generator](bugs/torch_three_limits_of_tracing.md) |
| Broken (no test yet) | 8, 37 to 40, 103 | [Calls pass 30 s on an overloaded machine](unshown-failures.md#late-calls) |
| Broken (no test yet) | 42, 45 | [A save on a slow store raises `OutcomeUnknown`](unshown-failures.md#late-calls) |
| Broken (no test yet) | 76 | [A user can fill the store](unshown-failures.md#gaps-in-access-and-limits-that-the-documents-state) |
| Broken (no test yet) | 88 | [A delayed step that only just fits raises `StepFailed`](unshown-failures.md#on-tight-tasks) |
| Held | 1 to 3, 6, 7, 9 to 11, 14, 16, 17, 20, 21, 23 to 31, 35, 36, 52, 55 to 59, 67, 68, 72, 74, 78 to 80, 84, 86, 89, 92 to 97, 99, 104, 106, 118, 121 to 124, 127, 128, 130 to 133, 145, 148, 150, 151, 153, 168, 172, 176, 178 to 183, 185 to 191, 197, 199 to 202, 204 to 208, 210, 213, 229, 231, 242, 244, 245, 262, 266 | The records' replays and rules |
| Held | 4, 32, 34, 44, 47, 49, 51, 60, 69, 70, 81, 129, 137, 140, 141, 171, 173, 193, 211 | Records and probes |
| Held | 12, 15, 43, 46, 50, 53, 61, 65, 66, 75, 83, 85, 87, 90, 91, 100 to 102, 105, 107 to 113, 115 to 117, 119, 125, 126, 136, 138, 143, 146, 147, 152, 156, 158 to 167, 169, 174, 175, 177, 184, 192, 194 to 196, 198, 203, 209, 212, 214 to 220, 222, 227, 228, 230, 232 to 235, 237, 238, 240, 243, 246 to 259, 261, 263 to 265, 267 | Probes, often one short one |
| Held | 224, 225, 260 | The project's own tests, with 15 operators for 224 |
| Not judged | 114, 239 | They take over two million parts, and millions of steps |

"Held" speaks only for the cases that ran. No record put an older backup back or lost the store, which only probes did. The features workload has no rule on which faults may lose steps. These verdicts leave out more:

| Promises | Left out |
|---|---|
| 43 | Endless faults |
| 49 | The background scrub's 12 hours |
| 61 | A log of an unknown version, but for the case of 248 |
| 75 | All but read roots |
| 87 | All but 26 operations, `scan`, `cond` and five optimizers |
| 91 | Real size. It ran with shards of 1 MB on 20 machines |
| 104, 106 | Exact times, since seconds of slack were allowed; more than 7 machines; a stuck leader |
| 107 to 109 | A link that stalls; more than one slow machine; a link that a save fills |
| 177 | The loss of access |
| 215, 232, 234 | More than one program or user; any wait but the median |
| 237 | Much, on a machine too busy to fail 500 handshakes a second |
| 238 | An expiry, and a folder that hangs |
| 250, 253 | A bucket; an export by 0.1, for which one by 0.2 stood in |
| 254 to 258 | Real Slurm or Ray, since `srun` was a stand-in; an agent that is missed |
| 264, 265 | Plans and traces; more than one stall, and the hour |
