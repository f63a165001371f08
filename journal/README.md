# The journal

One file for each key decision: the problem and how we knew, the options with their numbers, the choice, what failed,
and the wrong guesses. Designs that lost are in the history; each entry names their commits.

## Meaning

- [Building graphs](graph-building.md), and what a control edge means
- [The same bits from every kernel](deterministic-kernels.md), and [matrix products](matrix-products.md)
- [Every kernel against NumPy](kernels-against-numpy.md)
- [Sums that do not depend on the sharding](whole-sharded-variables.md)
- [Control flow and cancelling](control-flow.md)
- [A batch as a function of its position](data-order.md)
- [Importing ONNX](onnx-import.md)

## Order and commit

- [Versions of a shard: undo, not redo](shard-versions.md)
- [A sparse step on only its own shards](sparse-steps.md)
- [The coordinator runs ahead of its log](coordinator-ahead-of-the-log.md)
- [History and keys](history-as-a-tree.md)
- [Steps that overtake each other](overtaking.md), and [priorities](priorities.md)
- [A long step among failing ones](sheltering-long-steps.md)
- [The client's retries](client-retries.md), and [one account of stalls](one-account-of-stalls.md)

## Failures

- [A master never trusts its own disk](masters-rejoin.md)
- [When the masters' log is gone, or old](when-the-log-is-gone-or-old.md)
- [What else old disks could hide](what-old-disks-could-hide.md)
- [One fence in the store](one-fence.md), and [the stored format](stored-format.md)
- [A hot standby, or only the changed rows](second-copies.md)
- [A shard's grace outlasts the leader](a-grace-across-leaders.md)
- [Making a new copy of a shard that is being trained](streaming-a-shard.md)
- [Writing checkpoints past the page cache](checkpoint-writes.md)
- [Saving 8 GB every 30 s without anyone noticing](saving-under-training.md)
- [Restoring from a small store](restoring-from-a-small-store.md)
- [Checkpoints as layers, and a store that has to prove itself](checkpoints-as-layers.md)
- [Warm starts, and arrays that are too large for the leader](warm-starts.md)
- [Saving at the true size: giving way, recovery, and writes with no room](the-true-size.md)
- [Resharding, and export](resharding-and-export.md)
- [Signing S3 requests by the server's time](signing-by-the-servers-time.md)

## Speed

- [The baseline](baseline.md), and [the benchmark's data](benchmark-data.md)
- [Tracing a step](tracing.md)
- [Owners: taking the parameter machines off the chain](owners.md)
- [Fewer frames, and which exchange to take](fewer-frames.md)
- [Where the main job's time goes on one box](main-job-on-one-box.md), and [a second look at it and at `solo`](one-box-again.md)
- [What a process pays for waking cold](waking-cold.md)
- [Where it goes between real machines](main-job-on-real-links.md)
- [Saying afterwards why a step was slow](slow-steps.md), and [the gap between the engine and its own frames](gap-to-the-frames.md)
- [A hot shard](a-hot-shard.md)
- [The idle cores between two steps](between-two-steps.md)
- [Waiting beside idle cores](waiting-beside-idle-cores.md)
- [A pause at step 46, and work that can wait for a lull](pauses-and-lulls.md)
- [Sealing TLS records ourselves](own-tls-records.md), and [removing that and other optimizations](pruning.md)
- [Agents run programs too](agents-run-programs.md)
- [Lending tensors inside a machine](shared-memory.md)
- [Bundling transfers](bundling-transfers.md)
- [Placing single operations](placing-single-operations.md)
- [Rehearsing the chain](rehearsing-the-chain.md)
- [Placing a step beside others, and one model that lost](placing-beside-others.md)
- [Three jobs, written from the documents alone](three-jobs-from-the-documents.md)
- [One search, once the costs were right](one-search.md)
- [Why one search lost to the hand, and what mended most of it](linear-clustering.md)
- [Routing on tasks, for the user with one box](routing-on-tasks.md)
- [Measuring costs, and planning again](measuring-costs.md)
- [A thousand machines](a-thousand-machines.md)
- [Suspecting early, and making that cheap](suspecting-early.md)
- [Repairing a plan without a search](repairing-plans.md), and [patching and inheriting one](patching-plans.md)
- [Patching for new holders, and what still grows in planning](patching-holders.md)
- [Relaying heartbeats](relaying-heartbeats.md)
- [4,800 tasks on 150 machines, with owners](owners-at-scale.md)
- [One policy for stragglers](one-straggler-policy.md)
- [Remedies on trial: hand-overs, slow links and frozen tasks](remedies-on-trial.md)
- [Why healthy tasks were given up at the start](starting-from-a-fresh-file.md)
- [The bad night with everything in place, and the second copy's price](the-night-in-full.md)

## Running it

- [Splitting the crates](splitting-the-crates.md), and [dividing the coordinator](dividing-the-coordinator.md)
- [Local clusters](local-clusters.md), and [launchers](launchers.md)
- [Waiting for parameter tasks](waiting-for-parameter-tasks.md)
- [The dashboard](watching.md)
- [An owner, a limit and a share for everything](limits-for-users.md)
- [An attack on a shared cluster](attack-on-a-shared-cluster.md)
- [A second attack on a shared cluster](a-second-attack.md)
- [A third attack on a shared cluster](a-third-attack.md)
- [Keeping bulk data out of the neighbours' way](bulk-data-and-neighbours.md)
- [An owner for the last shared resources](an-owner-for-everything.md)
- [Loading PyTorch models through torch.export](pytorch-front-end.md)
- [Training that goes wrong in silence](training-guards.md)
- [A first use, from the README alone](first-use.md), and [a newcomer's walk through the code](a-newcomers-walk.md)

## Checking it

- [The simulator](simulation.md), and [how it judges the time bound](judging-the-time-bound.md)
- [A store that goes back](a-store-that-goes-back.md): backups, and a cluster that was fenced out
- [The lineage of a fence](lineage-of-a-fence.md): tokens that are given out twice, and what a drop covers
- [Where witnesses belong](choosing-witnesses.md)
- [Reading the known gaps as a sceptic](known-gaps.md)
- [Waiting for the store](waiting-for-the-store.md): what renews a call that needs it
- [Saying maybe, and whose keys were lost](saying-maybe.md)
- [Checking the round](checking-the-round.md), and [the soak's rare failures, hung files and tiny variables](rare-failures.md)
- [Checks that could not fail](checks-that-could-not-fail.md), and [tests that failed by chance](tests-that-failed-by-chance.md)
- [Replaying a run on 1.2 TB in one process](replaying-terabytes.md)
- [Chaos](chaos.md), and [one harness for every judge](one-harness.md)
- [Rehearsing upgrades, the image and the units](rehearsing-a-release.md)
- [A failure that did not come back](a-failure-unseen.md)
- [The first independent check](independent-check.md), and [the second](lossless-check.md)
- [An independent check of owners, sparse steps, layered saves and warm starts](mixed-check.md)
- [Checking large work under faults](checking-large-work.md), and the promises that no recorder checks
- [Every promise, checked from outside](promise-check-1.md), [a second time](promise-check-2.md), [a third](promise-check-3.md), [a fourth](promise-check-4.md) and [a fifth](promise-check-5.md), and [what the fixes cost](cost-of-the-fixes.md)
- [The promises, compared with those of 0.2](promises-since-0.2.md)
- [The last sweep of seeds](last-sweep-of-seeds.md)

## Bugs that are still open

- [A step that is still arriving can fail for rows that it leaves alone](bug-arriving_step_fails_for_rows_that_it_leaves_alone.md)
- [An answer that is on its way puts off the error](bug-buffered_answer_puts_off_the_error.md)
- [A call behind a step is not judged by its own shards](bug-call_behind_a_step_is_not_judged_by_its_own_shards.md)
- [Calls behind a long answer run out on a client's thin link](bug-calls_behind_a_long_answer_run_out.md)
- [One session's cancelled or failed steps make another's slow step take several times as long](bug-cancels_restart_another_sessions_slow_step.md)
- [The client reads the whole dataset](bug-client_reads_the_whole_dataset.md)
- [A deletion that is on its way lands in a backup](bug-deletion_lands_in_a_backup.md)
- [A drain leaves a shard's only copy on a compute task](bug-drain_leaves_an_only_copy_on_a_compute_task.md)
- [`fit` ends if its iterator meets a fault](bug-fit_ends_if_its_iterator_meets_a_fault.md)
- [`fit` misplaces or loses a change that follows a failure which it was not told of](bug-fit_misplaces_a_change_after_a_failure.md)
- [`fit` trains on without a step that its callback handed to another thread or session](bug-fit_misses_a_step_that_its_callback_handed_on.md)
- [`fit` resumes, and repeats the change that made a batch](bug-fit_resumes_and_repeats_a_batchs_change.md)
- [`fit` resumes after a crash without a step that its callback was to run](bug-fit_resumes_without_its_callbacks_step.md)
- [`fit` trusts masters' disks that were put back to just after an evaluation](bug-fit_trusts_disks_that_were_put_back_to_an_evaluation.md)
- [A large call unseats a leader whose own link is thin](bug-large_call_unseats_a_leader_on_a_thin_link.md)
- [A dead agent's late join takes the name from the live one](bug-late_join_of_a_dead_agent_takes_the_name.md)
- [An ONNX export differs from PyTorch where the exporter has rewritten a call](bug-onnx_exporter_hides_a_call.md)
- [Parts that are silent only in their middles can fail another workspace's recovery](bug-parts_silent_in_their_middles_fail_another_workspace.md)
- [A refused call keeps the variables that it made](bug-refused_call_keeps_the_variables_that_it_made.md)
- [A request that kills a master at once is not traced to its user](bug-request_that_kills_a_master_at_once_is_not_traced.md)
- [A shorter call of a loop accepts the loss of that loop's later batches](bug-shorter_fit_accepts_the_loss_of_later_batches.md)
- [A silent part can fail a workspace that waits behind slow ones](bug-silent_part_fails_a_workspace_behind_slow_ones.md)
- [Small saves crawl on a slow store](bug-small_saves_crawl_on_a_slow_store.md)
- [A step that faults keep restarting gets its error late](bug-step_that_faults_keep_restarting_fails_late.md)
- [A hidden branch that the example does not take is left out](bug-torch_branch_that_the_example_does_not_take.md)
- [A path that is equivalent can fail a step](bug-torch_equivalent_path_fails_a_step.md)
- [An imported gradient is NaN beside an infinity, where PyTorch's is not](bug-torch_gradient_is_nan_beside_an_infinity.md)
- [`torch.linspace` fixes a length](bug-torch_linspace_fixes_a_length.md)
- [Loading a module wrote made-up values to its open log](bug-torch_load_logs_made_up_values.md)
- [Loading a module from the meta device advances PyTorch's generator](bug-torch_load_of_a_meta_module_advances_the_generator.md)
- [A module on the meta device that can tell that it is traced](bug-torch_meta_module_that_can_tell_it_is_traced.md)
- [A slice with one element fails a step](bug-torch_slice_of_length_one_fails_a_step.md)
- [A tiny change before a choice is taken for rounding](bug-torch_tiny_change_before_a_choice_is_unseen.md)
- [A part from `torch.jit.trace` is refused](bug-torch_traced_part_is_refused.md)
- [Training stops if the store goes just after a save](bug-training_stops_if_the_store_goes_just_after_a_save.md)
- [Tries slow a recovery on a store that is slow at every request](bug-tries_slow_a_recovery_on_a_slow_store.md)
- [A write lands in a bucket that has just replaced the store](bug-write_lands_in_a_bucket_that_has_just_been_replaced.md)

## Bugs that are fixed

- [A machine in a crash loop blocked recovery](bug-a_crash_looping_machine_blocks_recovery.md)
- [A restore left a session going by the wrong claim on its dataset](bug-a_restore_leaves_a_session_with_the_wrong_claim.md)
- [The reads of abandoned warm starts piled up on a task](bug-abandoned_file_reads_escape_task_memory.md)
- [The small writes of abandoned warm starts, and their ids, took any amount of a task's memory](bug-abandoned_small_writes_escape_task_memory.md)
- [The writes of abandoned warm starts took any amount of a task's memory](bug-abandoned_writes_escape_task_memory.md)
- [Acknowledging a loss of another cluster hid a session's own](bug-acknowledging_a_loss_of_another_cluster.md)
- [Acknowledging another workspace's loss rolled a healthy one back, or hid a real loss](bug-acknowledging_another_workspaces_loss.md)
- [Adagrad wrote NaN past the guard](bug-adagrad_writes_nan_past_the_guard.md)
- [Adding a user overwrote the nodes' authority](bug-adding_a_user_overwrites_the_nodes_authority.md)
- [`g.after` ran the work of a branch that was not taken](bug-after_runs_work_of_a_branch_that_is_not_taken.md)
- [Agents exited when the nodes' certificate had expired](bug-agents_exit_when_a_certificate_has_expired.md)
- [The alerts stayed quiet while work was lost](bug-alerts_stay_quiet_while_work_is_lost.md)
- [One session's reconnections failed another's step](bug-another_sessions_reconnections_fail_a_step.md)
- [A step that was still arriving failed for another step's shard](bug-arriving_step_fails_for_another_steps_shard.md)
- [A step that was still arriving outlasted its shard](bug-arriving_step_outlasts_its_shard.md)
- [A cluster that started on a backup deleted it](bug-backup_is_destroyed_when_put_back.md)
- [A backup lost its manifest if it came back while a mark was written](bug-backup_loses_its_manifest_while_a_mark_is_written.md)
- [A backup that replaced damaged allowances lost its revocations](bug-backup_over_damaged_allowances_loses_its_revocations.md)
- [The simulator's clients mended what the cluster had not](bug-backups_family_hides_a_lost_save.md)
- [One user's bad part failed a neighbour's reads](bug-bad_upload_part_fails_neighbours_reads.md)
- [Brief silences failed a long step that was getting on](bug-brief_silences_fail_a_long_step.md)
- [A call in a future's callback hung the session](bug-call_in_a_callback_hangs_the_session.md)
- [Calls ended late under a fault that repeats](bug-calls_end_late_under_a_fault_that_repeats.md)
- [A check failed the step from a branch that was not taken](bug-check_in_an_untaken_branch_fails_the_step.md)
- [A client's thin link passed for silence](bug-clients_thin_link_passes_for_silence.md)
- [`clip_norm` made a step of zero when the norm overflowed](bug-clip_norm_makes_a_zero_step_when_the_norm_overflows.md)
- [`close()` did not wait for another thread's `step.run`](bug-close_abandons_another_threads_step.md)
- [A commit cleared the stalls of a step that was itself stuck](bug-commit_clears_the_stalls_of_a_step_that_is_stuck.md)
- [A compile did not bring back a first value that it had](bug-compile_does_not_bring_back_a_lost_first_value.md)
- [A compile made a variable's successor again, before its session had heard of the rollback](bug-compile_makes_a_successor_before_its_loss_is_heard.md)
- [A compile that was told `Unavailable` had made its variables](bug-compile_that_is_told_unavailable_has_made_its_variables.md)
- [A small graph on many shards took the masters' memory](bug-compiling_a_sharded_chain_exhausts_the_masters.md)
- [`sw.cond` applied the updates of both branches](bug-cond_applies_the_updates_of_both_branches.md)
- [A copy of a data folder used the original's store](bug-copied_data_folder_uses_the_originals_store.md)
- [A copied workspace outranked acknowledged saves](bug-copied_workspace_outranks_acknowledged_saves.md)
- [A copy that is made while the log is in doubt has no witness](bug-copy_made_in_doubt_has_no_witness.md)
- [Counting lost steps took time in the square of the losses](bug-counting_lost_steps_is_quadratic.md)
- [Crafted files killed a task](bug-crafted_files_kill_a_task.md)
- [Damaged allowances let a revoked user in](bug-damaged_allowances_let_a_revoked_user_in.md)
- [The dashboard served an expired certificate](bug-dashboard_serves_an_expired_certificate.md)
- [A dataset kept the `g.after` or `sw.when` block that it was first used in](bug-dataset_keeps_the_block_that_it_was_made_in.md)
- [A draft of history passed for a saved workspace](bug-draft_of_history_passes_for_a_saved_workspace.md)
- [The drafts of records were never swept](bug-drafts_of_records_are_never_swept.md)
- [A machine was called drained while it was loading a shard](bug-drained_machine_is_given_shards.md)
- [Drains fail a long step after one brief silence](bug-drains_fail_a_long_step_after_one_brief_silence.md)
- [Drains fail a long step beside silences that it would outlast](bug-drains_fail_a_long_step_beside_silences_that_it_would_outlast.md)
- [Drains put off the error of a stalled step](bug-drains_put_off_the_error_of_a_stalled_step.md)
- [A drop behind a stalled step ends late](bug-drop_behind_a_stalled_step_fails_late.md)
- [The drop of an unsaved variable was undone with the log](bug-drop_of_an_unsaved_variable_is_undone_with_the_log.md)
- [A dropped variable came back after a lost connection](bug-dropped_variable_comes_back.md)
- [Dropped variables came back and crowded out a saved model](bug-dropped_variables_return_and_crowd_out_a_saved_model.md)
- [Drops of a variable that was in use restarted every step](bug-drops_of_a_variable_in_use_restart_every_step.md)
- [Drops of its own variable wear a long step out](bug-drops_of_its_own_variable_wear_a_long_step_out.md)
- [Drops starved a long step](bug-drops_starve_a_long_step.md)
- [`einsum` multiplied operands whose axes did not match](bug-einsum_multiplies_operands_whose_axes_do_not_match.md)
- [An election hid a workspace that was being recovered](bug-election_hides_a_workspace_that_is_being_recovered.md)
- [`embedding_bag` pooled the wrong axis of a table of scalars](bug-embedding_bag_pools_the_wrong_axis_of_a_table_of_scalars.md)
- [Errors of the store showed other users' figures](bug-errors_of_the_store_show_others_figures.md)
- [`session.export` opened a private file to other users, and failed where a folder cannot be synced](bug-export_opens_a_private_file_to_others.md)
- [An export to a full disk succeeded with a cut file](bug-export_to_a_full_disk_succeeds_with_a_cut_file.md)
- [A failing dataset stopped another session's step](bug-failing_dataset_stops_another_sessions_step.md)
- [A file that failed took its user's other warm starts with it](bug-failing_file_fails_other_warm_starts.md)
- [A failed step that wrote nothing restarted another session's long step](bug-failing_reader_restarts_a_long_step.md)
- [A fault during a commit was blamed on no step](bug-fault_during_a_commit_is_blamed_on_no_step.md)
- [The first calls of `sw.local` failed when they came from several threads](bug-first_local_from_several_threads_raises.md)
- [A local user's first sessions raced for their credentials](bug-first_sessions_of_a_local_user_race_for_credentials.md)
- [A first value that went with the store was not written again](bug-first_value_is_not_written_again.md)
- [`fit` accepts an inexact loss that undid an earlier program's write](bug-fit_accepts_an_inexact_loss_of_an_earlier_programs_write.md)
- [`fit` begins without another run's write that was lost just before it](bug-fit_begins_without_another_runs_write.md)
- [A paused program took a batch under an index that its successor had skipped](bug-fit_counts_a_skipped_index_twice_after_a_paused_twin_wakes.md)
- [`fit` reported a skipped batch as trained on, after the log was lost](bug-fit_forgets_a_skip_after_a_lost_log.md)
- [`fit` keeps its callback's constants beyond its limit](bug-fit_keeps_its_callbacks_constants.md)
- [`fit` leaves out its callback for batches whose results went with the log](bug-fit_leaves_out_its_callback_after_a_lost_log.md)
- [`fit` trained on after losing a write between two calls of one loop](bug-fit_loses_a_write_between_two_calls_of_one_loop.md)
- [`fit` put its callback's steps in the wrong place, or had them made twice](bug-fit_misplaces_its_callbacks_steps.md)
- [`fit` missed a rollback that its callback had acknowledged](bug-fit_misses_a_rollback_that_its_callback_acknowledged.md)
- [`fit` raised every night after a stop that had lost only an evaluation](bug-fit_raises_after_a_stop_that_lost_only_an_evaluation.md)
- [`fit` raises after a rollback if its callback sets the learning rate](bug-fit_raises_for_a_callback_that_sets_the_learning_rate.md)
- [`fit` runs its callback's steps again out of order, or against its wish](bug-fit_repeats_its_callbacks_steps_wrongly.md)
- [`fit` repeated or lost a change that a function of the index made](bug-fit_repeats_or_loses_a_batch_functions_change.md)
- [A program of several passes made extra ones when it was run again](bug-fit_resumed_repeats_whole_passes.md)
- [`fit` resumes another run's loop if their names join to the same text](bug-fit_resumes_another_runs_loop.md)
- [`fit` carried on from weights that the program had dropped or assigned](bug-fit_resumes_on_weights_that_were_dropped_or_assigned.md)
- [`fit` carried on from weights that the program had set back](bug-fit_resumes_on_weights_that_were_written_again.md)
- [`fit` ran a batch at a later batch's rate](bug-fit_runs_a_batch_at_a_later_batchs_rate.md)
- [`fit(skip_nonfinite=True)` could spin for ever](bug-fit_skipping_spins_for_ever.md)
- [`fit` takes earlier steps for its own if their keys begin with its name](bug-fit_takes_steps_under_its_name_for_its_own.md)
- [`fit` trained a dropped variable after a rollback](bug-fit_trains_a_dropped_variable_after_a_rollback.md)
- [`fit` trains on a batch that it should have skipped, after later ones](bug-fit_trains_on_a_bad_batch_after_later_ones.md)
- [`fit` trained on after a rollback had undone the steps before it](bug-fit_trains_on_after_losing_the_weights_written_before_it.md)
- [`fit` trains on without a step that its callback ran](bug-fit_trains_on_without_its_callbacks_step.md)
- [A flapping machine failed a step that was only waiting for its turn](bug-flapping_machine_fails_a_step_that_waits_its_turn.md)
- [A flapping machine restarts steps that do not use it](bug-flapping_machine_restarts_steps_that_do_not_use_it.md)
- [A folder that stood in for the store for a moment was believed](bug-folder_that_stands_in_for_a_moment_is_believed.md)
- [A folder that had been moved aside was still believed](bug-folder_that_was_moved_aside_is_believed.md)
- [A forked child hung on its parent's serial session](bug-fork_hangs_on_a_serial_session.md)
- [A forked child kept a closed session running](bug-fork_keeps_a_closed_session_running.md)
- [A program and its forks hung when they read S3](bug-forks_that_read_s3_hang_their_parent.md)
- [Going back to a backup discarded a first value that the backup had](bug-going_back_to_a_backup_discards_a_first_value.md)
- [Going back to a backup undoes a drop that should stand](bug-going_back_to_a_backup_undoes_a_standing_drop.md)
- [The gradient for a tensor inside a branch was zero](bug-gradient_for_a_tensor_inside_a_branch_is_silently_zero.md)
- [A gradient missed a constant that a branch used first](bug-gradient_misses_a_constant_that_a_branch_uses_first.md)
- [A gradient missed terms of a tensor that was made from constants](bug-gradient_misses_terms_of_a_tensor_made_from_constants.md)
- [The gradient through `sw.unique` was zero](bug-gradient_through_unique_is_silently_zero.md)
- [A deletion that was cut short left a manifest that passed for a backup's](bug-half_done_deletion_leaves_a_manifest_that_passes_for_a_backup.md)
- [`SparseRows` that were made by hand trained wrongly if an id came twice](bug-hand_made_sparse_rows_train_wrongly.md)
- [A hand-over destroys a new copy that has just been made](bug-hand_over_destroys_a_new_copy.md)
- [The headers of many safetensors files took any amount of a task's memory](bug-headers_of_many_files_escape_task_memory.md)
- [A sound copy is left behind for a stutter that is over, shared, or only a full link](bug-healthy_copy_is_left_behind_as_stuttering.md)
- [A machine that restarted could be taken for cut off for 45 s](bug-held_route_keeps_a_restarted_machine_cut_off.md)
- [`history()` could mix two timelines](bug-history_mixes_two_timelines.md)
- [An honest job is barred until an operator comes](bug-honest_job_is_barred_for_good.md)
- [`huber` lost the gradient of small differences](bug-huber_loses_the_gradient_of_small_differences.md)
- [A hung credentials folder hung clients and masters](bug-hung_credentials_folder_hangs_clients_and_masters.md)
- [A task whose main thread was stuck counted as well](bug-hung_spill_disk_hangs_steps_for_ever.md)
- [An idle task's faults restart the steps of its neighbours](bug-idle_task_restarts_its_neighbours_steps.md)
- [A first start that was killed blocked every later one](bug-killed_first_start_blocks_every_later_one.md)
- [A large feed on a thin link passed for silence](bug-large_feed_on_a_thin_link_passes_for_silence.md)
- [A large warm-started table could not be saved](bug-large_warm_started_table_cannot_be_saved.md)
- [A large write can get its error after more than 30 seconds](bug-large_write_outlasts_the_bound.md)
- [A late deletion removed a folder into which a backup was being copied](bug-late_deletion_removes_a_backups_empty_folder.md)
- [A manifest that landed late passed for a backup's](bug-late_manifest_passes_for_a_backup.md)
- [A late task leaves a workspace without room](bug-late_task_leaves_a_workspace_without_room.md)
- [A later launch hung, or ran with one master](bug-later_launch_hangs_or_runs_one_master.md)
- [A later loop began where a lost evaluation had left its dataset](bug-later_loop_begins_where_a_lost_evaluation_left_it.md)
- [A later manifest ended a long sweep](bug-later_manifest_ends_a_long_sweep.md)
- [`layer_norm` gave zeroes when the variance overflowed](bug-layer_norm_gives_zeroes_when_the_variance_overflows.md)
- [A manifest that 0.2 left behind passed for a backup's](bug-leftover_manifest_of_an_earlier_release_passes_for_a_backup.md)
- [Listing a hung folder hung the client](bug-listing_a_hung_folder_hangs_the_client.md)
- [One call of `losses()` took the masters' memory](bug-listing_losses_exhausts_the_masters.md)
- [A listing of over two minutes stopped all saves](bug-listing_many_parts_times_out_so_no_save_ends.md)
- [Logarithms of exact powers fell short](bug-logarithms_of_exact_powers_fall_short.md)
- [A long history left the cluster without a leader](bug-long_history_leaves_no_leader.md)
- [A long message on a thin link passed for silence](bug-long_message_on_a_thin_link_passes_for_silence.md)
- [A long step failed for a shard that it did not use](bug-long_step_fails_for_a_shard_it_does_not_use.md)
- [New files with the old footers passed a resumed loop and a plain step](bug-look_alike_files_pass_a_resumed_loop_and_a_plain_step.md)
- [A lookup by no ids with a long axis failed on a cluster](bug-lookup_by_no_ids_with_a_long_axis_fails_on_a_cluster.md)
- [Lookups and scatters took memory that nothing counted](bug-lookups_and_scatters_escape_task_memory.md)
- [`StepsLost` listed steps that stood](bug-loss_lists_steps_that_stand.md)
- [A lost connection undid a short attempt, and no stall was counted](bug-lost_link_undoes_a_short_attempt_for_free.md)
- [Recovery from a lost log waits for every history](bug-lost_log_waits_for_every_history.md)
- [Compiling a scalar whose first value was lost stopped the leader](bug-lost_scalar_stops_the_leader.md)
- [A machine that heard the leader only now and then passed for well](bug-machine_that_hears_late_passes_for_well.md)
- [Machines that had left were never forgotten](bug-machines_that_left_are_never_forgotten.md)
- [A manifest that landed in a backup vouched for files that were not there](bug-manifest_in_a_backup_vouches_for_missing_files.md)
- [Manifests piled up when their marks were refused](bug-manifests_pile_up_when_marks_are_refused.md)
- [Many users' warm starts took three times a task's memory](bug-many_users_warm_starts_escape_task_memory.md)
- [The loss of a machine among thousands of variables left no leader](bug-many_variables_leave_no_leader_after_a_loss.md)
- [A shard's marks of changed rows are not counted](bug-marks_of_changed_rows_escape_task_memory.md)
- [A master that could not vote looked healthy](bug-master_that_cannot_vote_looks_healthy.md)
- [Masters waited for peers that had been replaced](bug-masters_wait_for_peers_that_were_replaced.md)
- [A file whose corrupt page had been mended was taken for a new one](bug-mended_file_is_taken_for_a_new_one.md)
- [A missing part passed for a store that had been put back](bug-missing_part_passes_for_a_backup.md)
- [A move that met an election was refused](bug-move_is_refused_after_an_election.md)
- [A move over a breaking link never ended](bug-move_over_a_breaking_link_never_ends.md)
- [`move` raised a bare `KeyError`](bug-move_raises_a_bare_key_error.md)
- [Moves between a shard's copies failed a long step](bug-moves_between_copies_fail_a_long_step.md)
- [New files that differ only outside the sample are begun in the middle](bug-new_files_that_differ_outside_the_sample_are_begun_in_the_middle.md)
- [A new leader gave up the last sound copy of a shard](bug-new_leader_discards_the_last_sound_copy.md)
- [A new master took the store from a cluster that was only silent](bug-new_master_takes_the_store_from_a_silent_cluster.md)
- [A new variable was made on a drained machine](bug-new_variable_lands_on_a_drained_machine.md)
- [A new variable took a recovered workspace's room](bug-new_variable_takes_a_recovered_workspaces_room.md)
- [A new variable vanished with the log](bug-new_variable_vanishes_with_the_log.md)
- [An inspection mistook which manifest was the newest that 0.2 wrote](bug-newest_manifest_of_an_earlier_release_is_mistaken.md)
- [Norms of very large values differed from PyTorch's](bug-norms_of_large_values_differ_from_pytorchs.md)
- [One drain after another failed a long step](bug-one_drain_after_another_fails_a_long_step.md)
- [One failed read skipped a renewal for good](bug-one_failed_read_skips_a_renewal_for_good.md)
- [One failed record ends a save's wait](bug-one_failed_record_ends_a_saves_wait.md)
- [One graph froze the masters](bug-one_graph_freezes_the_masters.md)
- [One lost part of a large checkpoint stopped all saves](bug-one_lost_part_of_a_large_checkpoint_stops_all_saves.md)
- [One move or reshard after another failed a long step](bug-one_move_after_another_fails_a_long_step.md)
- [One oversized batch made a step unplaceable](bug-one_oversized_batch_makes_a_step_unplaceable_after_a_fault.md)
- [One request can stop each leader in turn](bug-one_request_can_stop_each_leader_in_turn.md)
- [One reset connection failed a save](bug-one_reset_connection_fails_a_save.md)
- [One workspace's isolation held up another](bug-one_workspaces_isolation_holds_up_another.md)
- [An ONNX export trained without its label smoothing](bug-onnx_exporter_drops_label_smoothing.md)
- [An ONNX model with a fixed batch gave other examples' rows](bug-onnx_fixed_batch_gives_other_examples_rows.md)
- [An ONNX export's gradients differed from PyTorch's at bounds and ties](bug-onnx_gradients_differ_at_bounds_and_ties.md)
- [An ONNX model was trained through a `no_grad` block](bug-onnx_no_grad_block_is_trained.md)
- [An ONNX export's cross entropy of a saturated sigmoid had a gradient of NaN](bug-onnx_saturated_cross_entropy_has_no_gradient.md)
- [An operator's workspace was open to every user](bug-operators_workspace_is_open_to_every_user.md)
- [A custom optimizer's assignment undid another optimizer's change](bug-optimizer_assigns_over_anothers_change.md)
- [A panic in decoding, or beside the planner, ends one term after another](bug-panic_in_decoding_or_beside_the_planner_ends_every_term.md)
- [A Parquet column with an empty page was refused](bug-parquet_list_column_with_an_empty_page_is_refused.md)
- [Decoding a Parquet page takes memory that nothing counts](bug-parquet_pages_escape_task_memory.md)
- [A passing shortage made a step unplaceable](bug-passing_shortage_makes_a_step_unplaceable.md)
- [A paused program took its own files for new, and read their first batches twice](bug-paused_twin_takes_its_files_for_new.md)
- [A paused program trains on the wrong rows while its successor repeats a restart](bug-paused_twin_trains_on_rows_of_a_replayed_restart.md)
- [Versions that are pinned behind a staged write take memory that nothing reserved](bug-pins_behind_a_staged_write_escape_task_memory.md)
- [A plan passed the memory check and never ran](bug-plan_passes_the_memory_check_and_never_runs.md)
- [The planner panicked on a new variable that the step did not read](bug-planner_panics_on_a_new_variable_that_the_step_does_not_read.md)
- [A read or a save behind an arriving step outlasted its shard](bug-read_behind_an_arriving_step_outlasts_its_shard.md)
- [A step with no updates applied one through a shared constant](bug-read_only_step_applies_an_update_through_a_shared_constant.md)
- [A read ran out on a client's thin link](bug-read_runs_out_on_a_thin_link.md)
- [A read started again for ever](bug-read_starts_again_for_ever.md)
- [The answers to clients' reads are not counted on a task](bug-reads_escape_task_memory.md)
- [Reconnections restarted a long step for ever](bug-reconnections_restart_a_long_step_for_ever.md)
- [Refused marks brought endless manifests, and kept all garbage](bug-refused_marks_bring_endless_manifests_and_keep_garbage.md)
- [A removed user's reshard went on](bug-removed_users_reshard_goes_on.md)
- [A removed user's saves, moves and warm starts were finished](bug-removed_users_work_is_finished.md)
- [A renamed variable made its workspace unrecoverable](bug-renamed_variable_spoils_the_manifest.md)
- [A renamed variable took a name that was needed](bug-renamed_variable_takes_a_name_that_is_needed.md)
- [One more fault made the leader give up a repair](bug-repair_after_backup_is_dropped.md)
- [A repair hid a saved model behind an empty checkpoint](bug-repair_hides_a_saved_model_behind_an_empty_checkpoint.md)
- [An agent that had been replaced took its name back](bug-replaced_agent_takes_its_name_back.md)
- [Replacing masters cut every agent and session off](bug-replaced_masters_orphan_every_agent.md)
- [The replacement of a lone master took the store from it](bug-replacing_a_lone_master_fences_the_cluster.md)
- [A step that is run again uses the successor of a variable that was never saved](bug-replay_uses_the_successor_of_an_unsaved_variable.md)
- [Replicas in a loop ran although their branch was not taken](bug-replicas_in_a_loop_ignore_their_branch.md)
- [Replicas in a loop run even if the loop never takes their branch](bug-replicas_in_a_loop_run_in_a_branch_that_is_never_taken.md)
- [Replicas ran in the branch that was not taken](bug-replicas_run_in_the_branch_that_is_not_taken.md)
- [A compile that was sent again undid its session's later drop](bug-resent_compile_undoes_a_later_drop.md)
- [A read that starts again can fail every call of its session, though nothing is wrong](bug-restarted_read_fails_its_session_in_a_calm.md)
- [A restore gave up the shards for parts that were gone](bug-restore_gives_up_the_shards_for_parts_that_are_gone.md)
- [A restore passed the quota and the tasks' memory](bug-restore_passes_quota_and_task_memory.md)
- [Retried saves never caught up](bug-retried_saves_never_catch_up.md)
- [The retry of a committed step could be told "not applied"](bug-retry_of_a_committed_step_says_not_applied.md)
- [A retry whose variant could not be compiled was told "not applied"](bug-retry_whose_variant_fails_says_not_applied.md)
- [A variable that came back without room blocked the repair of the others](bug-returning_variable_without_room_blocks_repairs.md)
- [A variable that came back without room blocked every save](bug-returning_variable_without_room_blocks_saves.md)
- [A reused call number falsified the audit log](bug-reused_call_number_falsifies_the_audit_log.md)
- [A run whose name began with "unnamed-" was not told of losses](bug-run_named_unnamed_misses_losses.md)
- [An S3 server that answered only probes held calls for minutes](bug-s3_that_answers_only_probes_holds_calls_for_minutes.md)
- [A save was acknowledged without its parts](bug-save_acknowledged_without_its_parts.md)
- [A save hung on a store that took no writes](bug-save_hangs_on_a_store_that_takes_no_writes.md)
- [`save()` in a signal's handler could hang for good](bug-save_in_a_signal_handler_deadlocks.md)
- [A save was acknowledged after its manifest had been found gone](bug-save_is_acknowledged_after_its_manifest_was_found_gone.md)
- [A save of a long history was not confirmed](bug-save_of_a_long_history_is_not_confirmed.md)
- [A save that faults had worn out blamed the store](bug-save_that_faults_wore_out_blames_the_store.md)
- [A saved workspace found no room after recovery](bug-saved_workspace_finds_no_room_after_recovery.md)
- [A saved workspace was too large to recover](bug-saved_workspace_is_too_large_to_recover.md)
- [A scatter took a boolean mask for rows 0 and 1](bug-scatter_takes_a_boolean_mask_for_rows_zero_and_one.md)
- [The background scrub stopped the leader every hour](bug-scrub_stops_the_leader_every_hour.md)
- [A second agent took a machine's name in an election](bug-second_agent_takes_the_name_in_an_election.md)
- [A backup that was tried after an older one lost its checkpoints](bug-second_backup_loses_its_checkpoints.md)
- [A second copy took the room of a saved variable that was coming back](bug-second_copy_takes_the_room_of_a_saved_variable.md)
- [A second copy took the room of a variable that had made way](bug-second_copy_takes_the_room_of_a_variable_that_made_way.md)
- [The second derivative of `prod` was wrong at zeroes](bug-second_derivative_of_a_product_is_wrong_at_zeroes.md)
- [New files with last night's footers were begun in the middle](bug-second_night_skips_rows_of_look_alike_files.md)
- [A restore in `sw.serial()` left other variables than on a cluster](bug-serial_restore_differs_from_a_clusters.md)
- [Ctrl-C made a serial session apply a step twice](bug-serial_step_applies_twice_after_ctrl_c.md)
- [A shard made room by moving against its constraint](bug-shard_makes_room_against_its_constraint.md)
- [Lists of users escaped `record_bytes`](bug-share_lists_escape_record_bytes.md)
- [Short freezes put a step's error off for minutes](bug-short_freezes_put_the_error_off_for_minutes.md)
- [A silent data file failed each session in turn](bug-silent_data_file_fails_each_session_in_turn.md)
- [The silent files of very many sessions failed in turn](bug-silent_files_of_very_many_sessions_fail_in_turn.md)
- [The simulator removed a part that a later write had made](bug-simulator_removes_a_later_write.md)
- [A clock that slipped made a healthy link seem silent](bug-slipped_clock_makes_a_link_seem_silent.md)
- [A reader that was slow to start again could do so for ever](bug-slow_reader_starts_again_for_ever.md)
- [A slow standby held up every step](bug-slow_standby_holds_up_every_step.md)
- [A slow standby's replacement is made and dropped for ever](bug-slow_standby_is_replaced_for_ever.md)
- [A slow standby that nothing can replace holds up steps](bug-slow_standby_with_no_replacement_holds_up_steps.md)
- [A stale shard is confirmed within its epoch](bug-stale_shard_is_confirmed_within_its_epoch.md)
- [A standby that makes room is left behind and made again for ever](bug-standby_that_makes_room_is_made_again_for_ever.md)
- [The status counted copies that were gone](bug-status_counts_copies_that_are_gone.md)
- [A step gave up on a store that was answering](bug-step_gives_up_on_a_store_that_answers.md)
- [A step hung on a silent file on S3](bug-step_hangs_on_a_silent_s3_file.md)
- [A step of varying size stays on a task that is too small](bug-step_of_varying_size_stays_on_a_task_that_is_too_small.md)
- [Later steps overtook one whose variant could not be compiled](bug-step_overtakes_one_whose_variant_failed_to_compile.md)
- [A step waited without limit for a freezing machine to take up its plan](bug-step_waits_for_a_freezing_machine_to_take_up_its_plan.md)
- [A step waited for ever on a machine that kept freezing](bug-step_waits_for_ever_on_a_machine_that_keeps_freezing.md)
- [A step with a dead shard waited behind a long step](bug-step_with_a_dead_shard_waits_behind_a_long_step.md)
- [Every second step of a dense model failed for memory](bug-steps_that_fit_fail_for_memory_when_submitted_together.md)
- [A stopped leader's kernel put off the error](bug-stopped_leaders_kernel_puts_off_the_error.md)
- [What a build between 0.2 and this release wrote was unreadable](bug-store_of_an_unreleased_build_is_unreadable.md)
- [A store stayed refused after it was mounted again](bug-store_stays_refused_after_a_remount.md)
- [`StreamingAUC` counted NaN as a probability of 0](bug-streaming_auc_counts_nan_as_zero.md)
- [A master whose coordinator was stuck looked healthy](bug-stuck_master_looks_healthy.md)
- [One stuck read made a slow folder fail for ever](bug-stuck_read_makes_a_slow_folder_fail_for_ever.md)
- [A sum of rows took rows of the wrong shape](bug-sum_of_rows_takes_rows_of_the_wrong_shape.md)
- [The bytes that a peer took hid its faults](bug-taken_bytes_hid_faults.md)
- [Three workspaces' silent parts failed a fourth's recovery](bug-three_workspaces_silent_parts_fail_a_fourth.md)
- [Tiny steps waited for over 30 s on a lossy link](bug-tiny_steps_wait_on_a_lossy_link.md)
- [A tiny warm start failed for the time that its large headers took](bug-tiny_warm_start_fails_for_its_large_headers.md)
- [A step ran another call's updates, and used up its data](bug-torch_a_step_runs_another_calls_updates_and_eats_its_data.md)
- [An alias of `Function.apply` lost its backward pass](bug-torch_aliased_autograd_function_is_not_refused.md)
- [Any call whose result was dropped was taken for logging](bug-torch_any_call_was_taken_for_logging.md)
- [A buffer that was assigned never changed](bug-torch_assigned_buffer_never_changes.md)
- [A module's checks were dropped under a condition](bug-torch_branch_on_a_length_is_unchecked_under_cond.md)
- [A branch on a length of 0 or 1 went the wrong way](bug-torch_branch_on_a_length_of_one_is_wrong.md)
- [A module's buffer became NaN, and was saved](bug-torch_buffer_becomes_nan_and_is_saved.md)
- [A caught error or a late freeze changed a module's training in silence](bug-torch_caught_error_or_late_freeze_is_unseen.md)
- [A copy of all of one model's variables to another's was refused](bug-torch_copy_of_all_variables_is_refused.md)
- [`torch.distributions` is refused](bug-torch_distributions_are_refused.md)
- [Some errors of tracing were overlooked, and with them the rest of a forward pass](bug-torch_errors_of_tracing_were_overlooked.md)
- [Evaluation ran a module's own `train`, and kept what it did](bug-torch_eval_runs_the_modules_own_train_method.md)
- [A fallback after a module's own failed check was dropped](bug-torch_fallback_after_a_caught_check_is_dropped.md)
- [A gradient that was taken inside `forward` was differentiated again](bug-torch_gradient_inside_forward_keeps_its_graph.md)
- [Gradients differed at the bounds of `clamp`](bug-torch_gradients_differ_at_the_bounds_of_clamp.md)
- [Gradients stopped in other places than PyTorch's](bug-torch_gradients_stop_in_other_places.md)
- [A module with a large vocabulary took minutes to load](bug-torch_large_containers_load_slowly.md)
- [Some later calls of a module still differed from its first](bug-torch_later_calls_that_were_not_tried.md)
- [On Python 3.10, no module could be loaded with a real example](bug-torch_load_fails_on_python_3_10.md)
- [Loading initializes real layers again](bug-torch_load_initializes_real_layers_again.md)
- [Loading a module left its parameters frozen](bug-torch_load_leaves_parameters_frozen.md)
- [Loading a module lost what the program really wrote or logged](bug-torch_load_loses_real_logs.md)
- [Loading a module destroyed the checkpoint that it writes now and then](bug-torch_load_overwrites_the_modules_checkpoint.md)
- [A module that only logged a tensor's values was refused, and some that used them were not](bug-torch_logging_of_values_is_refused.md)
- [A `max` of a length failed a correct step, and `squeeze(0)` failed none](bug-torch_max_of_a_length_fails_a_correct_step.md)
- [A weight on the meta device starts from an earlier draw](bug-torch_meta_weight_starts_from_an_earlier_draw.md)
- [A label of -1 trained as the last class](bug-torch_negative_label_trains_as_the_last_class.md)
- [The random padding row of a table from 0.2 was still read, or exported](bug-torch_old_padding_row_is_read_or_exported.md)
- [An optimized ONNX file trained wrongly](bug-torch_optimized_onnx_trains_wrongly.md)
- [PyTorch's own tests for a length of 1 are not checked](bug-torch_own_tests_for_a_length_of_one_are_unchecked.md)
- [A parameter in a list or a closure became a constant](bug-torch_parameter_reached_another_way_is_frozen.md)
- [A parametrized layer on the meta device raises PyTorch's own error](bug-torch_parametrized_layer_on_the_meta_device_raises.md)
- [A reentrant checkpoint froze the model](bug-torch_reentrant_checkpoint_freezes_the_model.md)
- [A squeeze of one selected row worked on other axes than in PyTorch](bug-torch_squeeze_of_one_selected_row.md)
- [A module's state in a Python list is frozen](bug-torch_state_in_a_list_is_frozen.md)
- [Plain state that training changes and only evaluation reads was frozen](bug-torch_state_that_only_evaluation_reads_is_frozen.md)
- [`SyncBatchNorm` was not synchronized](bug-torch_sync_batch_norm_is_not_synchronized.md)
- [`take_along_dim` fixes the size of the batch](bug-torch_take_along_dim_fixes_the_batch.md)
- [Ties in a sort refused a correct module](bug-torch_ties_in_a_sort_refuse_a_correct_module.md)
- [Tracing a module disturbed other threads](bug-torch_tracing_disturbs_other_threads.md)
- [`model.train()` left parts in evaluation mode](bug-torch_train_leaves_parts_in_evaluation_mode.md)
- [Nothing compared a translation with PyTorch](bug-torch_translation_is_not_compared.md)
- [A buffer that is not persistent can be a constant in another graph](bug-torch_unsaved_buffer_is_a_constant_in_another_graph.md)
- [A length that varies was not an `int`](bug-torch_varying_length_is_no_int.md)
- [A warm start from a table of 0.2 brings back a padding row that has decayed](bug-torch_warm_start_brings_back_a_decayed_padding_row.md)
- [A warm start brought back a random padding row](bug-torch_warm_start_brings_back_a_random_padding_row.md)
- [A weight outside the `state_dict` was a constant](bug-torch_weight_outside_the_state_dict_is_a_constant.md)
- [A write through `.data` gave a buffer a gradient](bug-torch_write_through_data_gives_a_buffer_a_gradient.md)
- [A transpose changed the bits of a NaN by placement](bug-transpose_changes_the_bits_of_a_nan_by_placement.md)
- [Two faults elsewhere failed a long move](bug-two_faults_elsewhere_fail_a_long_move.md)
- [Two optimizers overwrote each other's state](bug-two_optimizers_overwrite_each_others_state.md)
- [Two paused clients stopped all of their user's large steps](bug-two_paused_clients_stop_all_of_a_users_jobs.md)
- [Two steps that each fitted failed when they alternated](bug-two_steps_that_each_fit_fail_for_memory_when_they_alternate.md)
- [Two users' silent files held up a third user, or failed her restore](bug-two_users_silent_files_hold_up_a_third.md)
- [An unconfirmed check of a step's files lost a retry's key](bug-unconfirmed_check_of_files_loses_a_retrys_key.md)
- [A manifest that could not be deleted passed for a backup's](bug-undeleted_manifest_passes_for_a_backup.md)
- [Understated parts escaped the limit on the store](bug-understated_parts_escape_store_limit.md)
- [Drains that are undone early fail a long step](bug-undone_drains_fail_a_long_step.md)
- [A saved variable that a rollback brings back may find no room](bug-undone_drop_finds_no_room.md)
- [An unfinished save hid a drop from the recovery that undid it](bug-unfinished_save_hides_an_undone_drop.md)
- [A user went on reading and writing after losing access](bug-unshared_user_goes_on_reading_and_writing.md)
- [`stepwise up` forgot its store and its TLS](bug-up_forgets_its_store_and_tls.md)
- [`stepwise up` remembered a mistyped `--store`](bug-up_remembers_a_mistyped_store.md)
- [`sw.local` waited three minutes for a master that could not read its log](bug-up_waits_for_a_master_that_cannot_read_its_log.md)
- [The notes on upgrading did not say that most loops of 0.2 cannot be resumed](bug-upgrade_notes_omit_that_most_loops_cannot_resume.md)
- [Writes of an upload took memory that nothing counted](bug-upload_writes_escape_task_memory.md)
- [A user could forge lines of the audit log](bug-user_forges_audit_lines.md)
- [A variance and an `einsum` of booleans differed from NumPy's](bug-variance_and_boolean_einsum_differ_from_numpy.md)
- [Very short freezes went unseen](bug-very_short_freezes_go_unseen.md)
- [`concurrent.futures.wait` in a signal's handler could hang](bug-waiting_in_a_signal_handler_hangs.md)
- [Reads that waited took any amount of a task's memory](bug-waiting_reads_escape_task_memory.md)
- [Pinned versions took memory that nothing counted](bug-waiting_saves_escape_task_memory.md)
- [Waits for room for a header looked like a hung folder](bug-waits_for_header_room_look_like_a_hung_folder.md)
- [A warm start did not wait for its source's history](bug-warm_start_does_not_wait_for_its_sources_history.md)
- [One brief failure of the store failed a warm start](bug-warm_start_stalls_behind_its_own_failed_range.md)
- [Optimizer state that was warm-started had one copy](bug-warm_started_optimizer_state_has_one_copy.md)
- [Warm starts at the same time took several times a task's memory](bug-warm_starts_at_once_escape_task_memory.md)
- [One user's warm starts crowd each other out with large headers](bug-warm_starts_crowd_each_other_out_with_large_headers.md)
- [Warm starts from silent files failed in turn, and blamed the store](bug-warm_starts_from_silent_files_fail_in_turn.md)
- [A workspace without its manifest is not in the status](bug-workspace_without_its_manifest_is_not_in_the_status.md)
- [A workspace without its manifest opened empty](bug-workspace_without_its_manifest_opens_empty.md)
- [A large write gives up at its first frozen agent](bug-write_gives_up_at_its_first_frozen_agent.md)
- [A write lands in the mount point of a store that has just gone](bug-write_lands_in_the_mount_point_of_a_store_that_has_just_gone.md)
- [A write to S3 that drains slowly is given up](bug-write_that_drains_slowly_is_given_up.md)
- [A wrong clock ended deletions from a folder, in silence](bug-wrong_clock_ends_deletions.md)
