# Settled leads

Each was seen once or only read in the code, and has since been tried. [Others have not](untried-leads.md).

## Stores and exports

| Lead | What we found |
|---|---|
| `checkpoints()` lists one before the store does | Reproduced and [fixed](bugs/listed_checkpoint_cannot_be_exported_yet.md) |
| An export of a released checkpoint calls it damaged | Reproduced and [fixed](bugs/export_calls_a_retired_checkpoint_damaged.md) |
| Named checkpoints that a put-back erased stay listed | No bug. A later backup can bring their parts back, and `stepwise checkpoints` marks them as damaged. The guide now says so |
| On a wholly full store a drop frees nothing | No bug. On a full disk it raises `OutcomeUnknown` with the cause in 12 s, and ends by itself once 16 KiB are free. Nothing may be deleted before the tombstone. The guide now says so |
| A tombstone that is cut short | Reproduced and [fixed](bugs/damaged_tombstone_fails_every_later_backup.md) |
| A mirrored `.copying` mark undoes a drop | Reproduced and [fixed](bugs/mirrored_mark_of_a_copy_undoes_a_drop.md) |
| The `apply` of two releases take different locks | Reproduced and [fixed](bugs/applies_of_two_releases_do_not_wait_for_each_other.md) |
| Two exports at once to a folder with no locks | No bug. In 40 races the folder held one checkpoint whole, and just the exports of that one succeeded |
| Two `store clean`s and a bare 412 | Reproduced and [fixed](bugs/two_cleanings_at_once_fail_with_a_bare_412.md) |
| After `put-back --incomplete`, `store check` fails and a session gets `StepsLost` | No bug, in 8 runs. The store does lack its last save until a cluster has fallen back, and a lost name until that is released. The first session is told of the loss, and later ones read the older checkpoint |
| Checkpoint ids repeat between clusters under a delta's base check | No bug. The base is known by a digest of its values, and `test_models_that_differ_only_in_first_values_are_told_apart` has two clusters with the same ids |
| A save after an eviction may write a whole shard | Only a cost, by reading: an evicted version counts more rows as changed, never fewer. The shard's property test, which mixes evictions and saves, checks that none is left out |
| Dropped workspaces came back when the log was lost twice | Reproduced and [fixed](bugs/second_loss_of_the_log_undoes_drops.md) |
| A damaged lone tombstone lets a put-back undo its drop | Reproduced and [fixed](bugs/put_back_undoes_a_drop_whose_tombstone_is_damaged_or_replaced.md), with a second case that needs no damage |
| A copy beside a leader of `dd8ab6c7` opens empty | Reproduced, and [now refused](bugs/copy_opens_empty_beside_masters_of_an_earlier_release.md) |
| A stale `.copying` mark makes `check` leave out a namesake's files | Reproduced and [fixed](bugs/mark_of_a_copy_excuses_a_namesakes_missing_manifest.md) |
| The `put-back` of `dd8ab6c7` drops a copy's mark | Reproduced and [fixed](bugs/earlier_put_back_of_a_copy_costs_the_log.md) |
| A killed copy is refused when run again | Reproduced and [fixed](bugs/killed_copy_is_refused_when_run_again.md) |
| `copy` ignores `workspaces` and `store_bytes` | Reproduced and [fixed](bugs/copy_passes_its_owners_limits.md). We had first called the second no bug |
| An erased workspace cannot be copied in once the cluster has started | Reproduced, and [open](bugs/erased_workspace_cannot_be_copied_in_once_the_cluster_has_started.md) |
| `copy` exits with 1 though the job had opened the copy | Not reproduced in 120 races with no drop: it succeeded in just the 38 whose jobs had the copy. By the code, it also exits with 1 if the job has dropped the copy by then |
| A name is refused while its tombstone is above the log's serial number | No bug. The name opened at once after each of three put-backs, two with no log. A leader's token is above those of all the drops that it knows |
| Exports are refused while masters run on a replaced life | No bug. The error says to put the store back onto itself. That worked beside the running cluster, and the export then had its last save |
| A backup that lacks its allowances passes `store check` | Reproduced, and [open](bugs/backup_without_its_allowances_passes_the_check.md) |
| A workspace that the backup lacks altogether tells no loss | Reproduced, and [open](bugs/finished_loop_saves_first_values_in_place_of_its_lost_final_save.md) |
| After a fall-back, a later backup goes back to an old named checkpoint | No bug. That backup's newest has steps that were told as lost, so it is not gone back to unasked. The loss is told, and `restore` gave that newest one |
| `named-backups` 1540019743 | The system was wrong, and is [fixed](bugs/save_retires_the_backups_checkpoint_too_soon.md). The check is unchanged |
| `slow_saves` 9101 and 9102 | [The check was wrong](headway-at-the-store.md#the-judges-slow_saves), and is replaced. Both pass, in one run each |

## Steps, saves and loops

| Lead | What we found |
|---|---|
| A killed loop resumed after 1,024 later ones | Reproduced, fixed: [forgotten_loop_leaves_batches_out_of_its_callback](bugs/forgotten_loop_leaves_batches_out_of_its_callback.md) |
| A step that is sent again gets its recompile's refusal | Already fixed for the client's own resend. A program's retry still got it: fixed, [resent_step_gets_its_recompiles_refusal](bugs/resent_step_gets_its_recompiles_refusal.md) |
| A late first `Open` remakes a dropped workspace | Reproduced, fixed: [late_open_makes_a_dropped_workspace_again](bugs/late_open_makes_a_dropped_workspace_again.md) |
| A queued step commits after `end_run()` | Reproduced, fixed: [step_commits_after_its_run_has_ended](bugs/step_commits_after_its_run_has_ended.md) |
| A twin's step commits after the other was told `StepFailed` | No bug. It happens, by design (`an_attempt_fails_only_at_its_own_place_in_its_own_session`): the failed call changed nothing, a failure uses up no key, and the twin runs as a retry would. docs/sharing.md now says so |
| A compile does not wait for `start_save(keep=)` | Already fixed. A later step that remade a dropped variable did the same: fixed, [compile_overtakes_its_sessions_save](bugs/compile_overtakes_its_sessions_save.md) |
| A finished loop returns its final save unchecked | Reproduced, fixed: [finished_loop_returns_a_damaged_final_save](bugs/finished_loop_returns_a_damaged_final_save.md) |
| A resumed `fit(steps=8)` reports later batches | Reproduced, and with no callback there it dropped them in silence. Fixed: [call_with_fewer_steps_takes_a_later_calls_batches](bugs/call_with_fewer_steps_takes_a_later_calls_batches.md) |
| A rerun's `grow` gets `StepsLost` | Reproduced, fixed: [rerun_growth_raises_for_the_loops_loss](bugs/rerun_growth_raises_for_the_loops_loss.md) |
| `fit` blames the wrong rollback | Reproduced, fixed: [fit_blames_the_wrong_rollback](bugs/fit_blames_the_wrong_rollback.md) |
| A later stage of a full save loses a dropped variable; an unnamed save beside a drop across a change of leader | Already fixed by [a save's place](a-saves-place.md). `every_stage_holds_a_later_drop_back_under_any_leader` has both, and passes |
| A cancel gives `OutcomeUnknown` beside other work | Reproduced, fixed: [cancel_is_unsure_beside_other_work_under_its_key](bugs/cancel_is_unsure_beside_other_work_under_its_key.md) |
| A resent `reshard` undoes a later one | Reproduced, fixed: [resent_reshard_undoes_a_later_one](bugs/resent_reshard_undoes_a_later_one.md) |
| A look at a later step's own failure lets steps overtake | Fixed: [look_at_a_later_failure_lets_steps_overtake](bugs/look_at_a_later_failure_lets_steps_overtake.md) |
| Slices of a PyTorch tensor fill the replay buffer | Reproduced, fixed: [slices_of_one_tensor_fill_an_evaluations_replay](bugs/slices_of_one_tensor_fill_an_evaluations_replay.md) |
| A machine with the only sound copy is awaited without end | Open, with a test: [machine_with_the_only_sound_copy_is_awaited_without_end](bugs/machine_with_the_only_sound_copy_is_awaited_without_end.md) |
| `fit` raised `StepsLost` after a relaunch with fewer masters | Not reproduced with `sw.local`: such a relaunch is refused. Other launchers were not tried |
| A long read across two failovers fails | Not tried. By the code it starts again, and fails only once its undone short attempts and waits add up to the documented 20 s |
| `grow` under a loss returns for any factor that divides the growth so far | Reproduced for hashed tables, fixed: [other_growth_passes_under_a_loss](bugs/other_growth_passes_under_a_loss.md) |
| A resent `reshard` may run again once a later call has passed it | Reproduced, fixed: [resent_reshard_undoes_a_later_one](bugs/resent_reshard_undoes_a_later_one.md) |
| Ctrl-C in `sw.evaluate` takes 25 s on a silent leader | Reproduced at three places, fixed: [ctrl_c_in_an_evaluation_waits_for_a_silent_leader](bugs/ctrl_c_in_an_evaluation_waits_for_a_silent_leader.md) |
| A delayed loop of an unnamed run that is killed before its drain leaves its gradients pending | Reproduced, and no bug. An unnamed run cannot be resumed, and the rerun raises. `apply_pending` then gives the same weight as an unbroken loop, as does the rerun of a named run. docs/delay.md now says so |
| `restore(c, shards=)` changes what a later plain `restore(c)` gives | No bug. A plain restore keeps the present number, as docs/checkpoints.md now says. In 300 random stories of saves, restores, reshards, growths and drops, a cluster and `sw.serial()` agreed on every count, the checkpoints' too. They differ in one refusal: only a cluster refuses `shards=` for a variable that has been dropped or grown since |
| Needless `StepsLost`: a file arrives between a crash and its rerun; a crash as `fit` begins; one run name, and another session restores an earlier night | All three reproduced, and no bug. Each loss may have undone steps that are not this loop's, for which docs/promises.md has `fit` raise. After `acknowledge`, each row was trained on once. A run that restores the earlier night itself got no error |

## Drains, masters and launchers

| Lead | What we found |
|---|---|
| A reshard may place new homes on a machine that is being drained | True, and worse: any reshard or restore restarted a rescue, and lost steps. [Fixed](bugs/reshard_during_a_notice_loses_steps.md) |
| A workspace that is recovered from the store alone trains on one copy at first | No longer. In three recoveries on real processes every shard had its standby at the first step ([the fix](bugs/restored_variable_trains_on_one_copy.md)) |
| A fork forgets a raise of copies if its source has dropped the variable | [Fixed](bugs/checkpoint_forgets_a_raise_of_copies.md) |
| `masters add` and `remove` have no guard against a late copy | [Fixed](bugs/late_copy_of_masters_add_or_remove_undoes_a_later_one.md) |
| Vacant slots keep the log's version from rising | [Fixed](bugs/vacant_slot_keeps_the_logs_version_down.md) |
| A repeated `masters replace` blames another cluster | [Fixed](bugs/repeated_masters_replace_blames_another_cluster.md) |
| A drain or levelling may overfill a task | Not seen. Twelve jobs filled 60% of four tasks of 256 MiB, through 16 rounds of drains, freezes and a newcomer. No task had over 223 MiB of shards, and no step failed. Every stream is checked against all workspaces' room as it opens |
| One slow destination holds up a drain | [Fixed](bugs/one_slow_destination_holds_up_a_drain.md) |
| `--ready-file` ignores single copies that are down | No longer. The file stayed away for the 20 s that an only copy was frozen, and came after it thawed. `no_machine_is_ready_while_an_only_copy_is_awaited` tests it |
| A leader whose standard error blocks is replaced after 12 s | True, and no bug: it is a stuck leader, as docs/failures.md describes. One step took 12.1 s, and none failed or was lost. To go on would mean dropping lines of the audit log |
| After Ctrl-C a background job keeps the cluster up | No longer. Two new rows in tests/launch/test_signals.py pass with no change |
| `train \| tee log` loses its output after SIGTERM | [Fixed](bugs/signal_to_a_launcher_kills_the_rest_of_a_pipeline.md) |
| `up` just after a SIGKILL finds its address in use | [Fixed](bugs/up_after_a_kill_finds_its_address_in_use.md) |
| A new variable with two copies gets its standbys on the machine that has notice | [Fixed](bugs/new_standby_goes_to_a_machine_with_notice.md) |
| A `move` of a shard that was 12 s into its rescue raised `Unavailable` | [Fixed](bugs/move_during_a_rescue_copies_from_the_leaving_machine.md) |
| A repair beside a link of 1 Mbit/s left two shards on one copy for over 70 s | Reproduced, and [fixed](bugs/missing_copy_waits_for_a_slow_one.md) |
| Another cluster's master may pass as a newcomer if it is in the command's list | Reproduced, and [fixed](bugs/master_of_another_cluster_is_added_if_it_is_in_the_list.md) |

## Memory

| Lead | What we found |
|---|---|
| A step sometimes got `StepFailed` on tasks of 28 MiB beside its user's other workspaces | [Fixed](bugs/step_fails_for_memory_beside_its_users_other_workspaces.md) |
| A recovery is placed by the pending gradients at the crash | [Fixed](bugs/recovery_is_placed_by_the_pending_gradients_at_the_crash.md) |
| With 256 descriptors, one user's sessions failed another's save | [Fixed](bugs/one_users_sessions_take_all_of_a_masters_files.md) |
| Forks at once took a task to 1.4 times its limit | [Fixed](bugs/forks_at_once_take_a_task_past_its_memory.md) at 512 MiB. Small tasks still pass it by [the allowance for parts](bugs/saves_and_reads_take_a_full_task_past_its_memory.md) |
| One user's steps evict into another's share of the disk | [Fixed](bugs/one_users_step_fills_anothers_share_of_the_disk.md) |
| A standby stayed on a compute task after a restart | It repeats, and lasts: 1 of 30 copies, with 15 dense layers on tasks of 128 MiB. No parameter task has room for it and its writes by the leader's account, which is the documented rule. The shard has two copies throughout. A second search with the smaller estimate changed nothing, and was dropped |

## Datasets and access

| Lead | What we found |
|---|---|
| Two empty partitions that are linked to one file are refused | No longer: tried with a shared file, and with one partition linked to the other |
| A partition is not found through a link to it | [Fixed](bugs/partition_behind_a_link_takes_its_default.md) |
| `sw.evaluate(checkpoint=)` compares columns with the live records | [Fixed](bugs/checkpoint_is_evaluated_by_the_live_record_of_columns.md) |
| To reserve a name that another user has does nothing | By the code it takes the allowance from that user's workspace, and holds the name once that is dropped. The guide now says so |
| `--encoding UTF-8` and a byte order mark, `.CSV.GZ`, `.csv.xz`, a header with no newline, a stray file beside `--renew` | Each was tried, and works |
| Seven of 79 random datasets failed a check of order | No bug in the three that were kept: a window is never smaller than a replica's share of a batch, which the check did not know. Each row came once, and in its own batch. The reference now says so |
| `session.export` and `stepwise convert` give poor errors for a bucket | [Fixed](bugs/bucket_is_taken_for_a_local_path.md) |
| `hashed(n)` and then `hashed(n, ids="text")` passes | [Fixed](bugs/stated_form_of_ids_overrules_the_record.md) |

## Graphs and tables

| Lead | What we found |
|---|---|
| `squared_error` broadcasts a varying length of 1 | Reproduced, with two other losses, and [fixed](bugs/loss_broadcasts_a_varying_length.md) |
| A finite change takes a weight of 3e38 to infinity under `check_finite` | Reproduced with a rate of 1e38. No bug: it is the float32 sum, the loss and the gradient were finite, no NaN reaches a variable, and the next step that uses the weight fails. It takes a change of over 1e31, and a check would make every training step other work |
| With fewer rows than replicas a tower's mean is NaN | Reproduced. No bug: it is the mean of no rows, as in NumPy, and a training step fails and changes nothing. The guides' towers return a loss for each example, and `sw.replicate` now says why |
| The record of hashes does not see `& mask`, an offset or `one_hot(ids) @ t` | Reproduced and [fixed](bugs/changed_mask_or_offset_of_a_hash_passes.md) |
| `1 + sw.hash(x) % n` cannot grow | A clear refusal of a table with a row that no id is hashed to, as the guide says. `sw.data.hashed(n, reserve=1)` grows |
| A client that is killed just after a restore leaves an empty index | Reproduced. The plain table's steps are refused, with the drop that mends it. A repeated restore [now mends it too](bugs/repeated_restore_leaves_an_empty_index.md) |
| A changed hash passes for `F.normalize(weight)[ids]` | Refused now, with a real PyTorch module too |
| A dense update that is built and never run changes new keys' rows | Not any more: 30 steps with evictions gave the same bits, whether it was built before the step's update or after |
| With optimizers built in threads, a loop admitted no key | Not in 150 rounds of six threads on one graph, with a switch interval of 1 µs |
| `load_weights` on a module that is predicting mixes two models | As PyTorch's loading does. The guide says to load a second module and swap |
| `einsum` does not stretch a varying length of 1 | It does not, on a summed axis. The step fails and names both shapes. To stretch would hide a mismatch of lengths, so its docstring now states the limit |
| Dropout's streams follow the order in which calls are built | By reading, they do: that is how two calls differ. One program always gets the same masks, and each order is as random. The docstring says so |
| Two growths of one table at once drop each other's stand-ins | In six races the table grew once, with its values and no stand-in left. Three times one call raised the documented `CheckpointError` |
| `load_weights` overwrites a buffer that a server has set | It puts in what training used, which is its purpose |
| A module that adds a squeezed column to a regrouped sum is refused on one row | The first program was not kept. Twelve like it, with three masks and four columns, all give PyTorch's result on one row. `test_a_regrouped_sum_and_a_squeezed_column_take_one_row` keeps one |
| A changed bare `x % [500, n]` passes the record of hashes | Reproduced and [fixed](bugs/changed_vector_of_remainders_passes.md) |
| So does the `n` of `(x * k // n) & 511` | Reproduced. No broken promise: the record has counts, reserves and offsets, and no other arithmetic. The guide now says so |
| `sw.torch.load` takes a plain variable of the same name | [Fixed](bugs/imported_model_takes_a_plain_variable_for_its_weight.md), for ONNX too |
| A night that leaves a table by key frozen hands on no optimizer state | Reproduced. No bug: the rows and keys are handed on, and state that a source lacks begins afresh, as the guide says |
| State that was made after a growth keeps its shape when an earlier checkpoint is restored | Reproduced, by key and hashed. No wrong answer: the restore resets it, a step of the old size is refused with its name and shape, and after growing again training matched a run with no restore |
| A `StreamingAUC` named under a variable keeps its counts in a warm start | Reproduced and [fixed](bugs/metric_named_after_a_variable_keeps_its_counts.md) |
| A dropped weight's successor gets its state and pending gradients | Reproduced, and not changed. `drop` removes one variable, and the guide drops the state by itself. The warning that advised a lone `drop` to start afresh, and `drop`'s docstring, now name the state |
| A warm start is ignored if the variables began from another workspace | Read only. As the guide says: an initializer is used only if the variable does not exist |
| Untying two weights starts the second afresh | Read only. It is a new variable, and the workspace records no ties. The guide now says so |
| A saved TorchScript of a served table by key does not load | A loud limit, which the guide states |
| Two training programs that alternate a matrix's width under one input name add an `offsets-N` at each compile | Seen by a tester, and not changed. Each is a few hundred bytes, and a drop of `NAME/hashed` clears them |

## Five leads at `3369f216`

| Lead | What came of it |
|---|---|
| Repeated restores had become slow | [A bug in the client](bugs/each_restore_lists_every_earlier_loss.md), and fixed |
| Any key with `-evaluation-` was taken for an evaluation's | [A step now declares its kind](what-a-rerun-must-not-pass-over.md) |
| Pending gradients pass a quota with one step in flight | True: a lone step passes it by its own gradient. It is not fixed, and the README says so |
| The judge's `slow_saves`, seed 6164: 33 of 318 saves got `OutcomeUnknown`, two after 34 s | Run once more, on a debug build of `8b7f520b` at a load of about 100: 15 of 314, the longest after 29.3 s, and no violation. On a release build of `3369f216` itself, with S3: 25 of 352, the longest after 29.6 s, and no violation. The outcome is allowed under those faults. So is 34 s, if an earlier save was confirmed meanwhile, but we do not have that run's record |
| The leader's processor time rose by 7 to 15% | [Profiled, and no cause found](cost-of-the-rules.md). It was probably noise |
