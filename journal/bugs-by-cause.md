# The bugs, by cause

Each note in [`bugs/`](bugs) is listed once. The causes are model-labelled, from each note's title and the first lines of its cause, so a bug with two causes may be under either.

| Cause | Notes |
|---|--:|
| [A traced model differed from its source](#a-traced-model-differed-from-its-source) | 111 |
| [The store was trusted, or tidied, on too little evidence](#the-store-was-trusted-or-tidied-on-too-little-evidence) | 85 |
| [Intent was guessed](#intent-was-guessed) | 69 |
| [Time was charged to the wrong call, or to none](#time-was-charged-to-the-wrong-call-or-to-none) | 68 |
| [Memory or room was not counted](#memory-or-room-was-not-counted) | 65 |
| [Arithmetic, gradients and the meaning of a graph](#arithmetic-gradients-and-the-meaning-of-a-graph) | 57 |
| [A record was missing, or was not handed on](#a-record-was-missing-or-was-not-handed-on) | 53 |
| [Something changed between a check and its use](#something-changed-between-a-check-and-its-use) | 48 |
| [A loop went on wrongly after a loss](#a-loop-went-on-wrongly-after-a-loss) | 46 |
| [Two things had one name](#two-things-had-one-name) | 41 |
| [One job paid for another](#one-job-paid-for-another) | 37 |
| [Shards were placed or moved badly](#shards-were-placed-or-moved-badly) | 37 |
| [Files and services are not as specified](#files-and-services-are-not-as-specified) | 37 |
| [Processes, signals and threads](#processes-signals-and-threads) | 36 |
| [A repeat was taken for a new call, or the reverse](#a-repeat-was-taken-for-a-new-call-or-the-reverse) | 31 |
| [Health was misjudged](#health-was-misjudged) | 26 |
| [Access and credentials](#access-and-credentials) | 26 |
| [An earlier release](#an-earlier-release) | 23 |
| [A cost grew with the workspace, and not with the work](#a-cost-grew-with-the-workspace-and-not-with-the-work) | 17 |
| [An error, status or alert misled](#an-error-status-or-alert-misled) | 14 |
| [A test was wrong](#a-test-was-wrong) | 6 |

## A traced model differed from its source

An exporter records one path through a module, and leaves out what only PyTorch knows.

- [A stage's calls shared one module, and what they left in it](bugs/stage_shares_one_module_among_its_calls.md)
- [`load_weights` fails half way on an expanded buffer](bugs/load_weights_fails_on_an_expanded_buffer.md)
- [An ONNX model that is loaded again ignores a trained scalar](bugs/onnx_evaluation_ignores_a_trained_scalar_weight.md)
- [An ONNX export trained without its label smoothing](bugs/onnx_exporter_drops_label_smoothing.md)
- [An ONNX export differs from PyTorch where the exporter has rewritten a call](bugs/onnx_exporter_hides_a_call.md)
- [PyTorch's ONNX exports differ from it at masked rows and large numbers](bugs/onnx_exports_differ_at_masked_rows_and_large_numbers.md)
- [An ONNX model with a fixed batch gave other examples' rows](bugs/onnx_fixed_batch_gives_other_examples_rows.md)
- [An ONNX model's frozen weight trains once `trainable=True` is given](bugs/onnx_frozen_weight_trains_once_trainable_is_given.md)
- [An ONNX export's gradients differed from PyTorch's at bounds and ties](bugs/onnx_gradients_differ_at_bounds_and_ties.md)
- [An ONNX model keeps the constants of its first night](bugs/onnx_model_keeps_the_constants_of_its_first_night.md)
- [An ONNX model with no parameters keeps its first constants](bugs/onnx_model_without_parameters_keeps_its_first_constants.md)
- [An ONNX model wraps ids that do not fit its int32 input](bugs/onnx_model_wraps_ids_that_do_not_fit_its_int32_input.md)
- [Five kinds of ONNX model differ from the standard in silence](bugs/onnx_models_silently_differ_from_the_standard.md)
- [An ONNX model was trained through a `no_grad` block](bugs/onnx_no_grad_block_is_trained.md)
- [An ONNX export's cross entropy of a saturated sigmoid had a gradient of NaN](bugs/onnx_saturated_cross_entropy_has_no_gradient.md)
- [An ONNX table is rounded and trained densely under `transfer_dtype`](bugs/onnx_table_turns_dense_and_rounded_under_transfer_dtype.md)
- [Four kinds of ONNX model train otherwise than their source](bugs/onnx_training_differs_from_its_source.md)
- [`torch.jit.save` of a served table by key kills the process](bugs/served_table_by_key_crashes_torchscripts_save.md)
- [A server gives a padding key the row that it had before](bugs/served_table_by_key_gives_its_padding_key_a_row.md)
- [A server loads an old variable of a buffer that training took for a constant](bugs/server_takes_a_stale_variable_for_a_constant_buffer.md)
- [A server looks a plain table up by the keys of an old table that is now tied to it](bugs/server_takes_an_old_namesakes_keys_for_a_tied_table.md)
- [An alias of `Function.apply` lost its backward pass](bugs/torch_aliased_autograd_function_is_not_refused.md)
- [Any call whose result was dropped was taken for logging](bugs/torch_any_call_was_taken_for_logging.md)
- [A buffer that was assigned never changed](bugs/torch_assigned_buffer_never_changes.md)
- [A last batch of one row gives another loss and other weights than PyTorch's, with no error, through a bare `squeeze()`](bugs/torch_batch_of_one_row_trains_otherwise_than_pytorch.md)
- [A module's checks were dropped under a condition](bugs/torch_branch_on_a_length_is_unchecked_under_cond.md)
- [A branch on a length of 0 or 1 went the wrong way](bugs/torch_branch_on_a_length_of_one_is_wrong.md)
- [A hidden branch that the example does not take is left out](bugs/torch_branch_that_the_example_does_not_take.md)
- [A module's buffer became NaN, and was saved](bugs/torch_buffer_becomes_nan_and_is_saved.md)
- [A call ignores a new value of a buffer that is not persistent](bugs/torch_call_ignores_a_constant_buffer_that_is_assigned.md)
- [A call ignores a constant buffer that is set through `.data`](bugs/torch_call_ignores_a_constant_buffer_that_is_set_through_data.md)
- [A call puts a 16-bit table's first values back in the module](bugs/torch_call_puts_a_16_bit_tables_first_values_back.md)
- [A call takes the arbitrary values that `to_empty` leaves in a constant](bugs/torch_call_takes_the_garbage_that_to_empty_leaves_in_a_constant.md)
- [A call under `torch.no_grad()` is trained](bugs/torch_call_under_no_grad_is_trained.md)
- [A caught error or a late freeze changed a module's training in silence](bugs/torch_caught_error_or_late_freeze_is_unseen.md)
- [A copy of all of one model's variables to another's was refused](bugs/torch_copy_of_all_variables_is_refused.md)
- [Datasets with a length fail `fit` or `evaluate`](bugs/torch_datasets_with_a_length_fail_fit_or_evaluate.md)
- [A dict argument is put in the example's order](bugs/torch_dict_argument_is_put_in_the_examples_order.md)
- [`torch.distributions` is refused](bugs/torch_distributions_are_refused.md)
- [A module's edit of its `KeyedJaggedTensor` is left out of training](bugs/torch_edit_of_a_jagged_tensor_is_left_out.md)
- [A path that is equivalent can fail a step](bugs/torch_equivalent_path_fails_a_step.md)
- [Some errors of tracing were overlooked, and with them the rest of a forward pass](bugs/torch_errors_of_tracing_were_overlooked.md)
- [Evaluation ran a module's own `train`, and kept what it did](bugs/torch_eval_runs_the_modules_own_train_method.md)
- [An export of `variables=("*.weight", "*.bias")` lacks a table's keys, so the server takes keys for rows](bugs/torch_export_by_pattern_serves_a_table_without_its_keys.md)
- [The guides' way of serving fails for a module that has a parameter which its forward pass does not use](bugs/torch_export_of_a_module_with_an_unused_layer_cannot_be_served.md)
- [The export of a wrapped layer cannot be served](bugs/torch_export_of_a_wrapped_layer_cannot_be_served.md)
- [A fallback after a module's own failed check was dropped](bugs/torch_fallback_after_a_caught_check_is_dropped.md)
- [`sw.fit` raises `TypeError` for a `DataLoader` over an `IterableDataset` with no length](bugs/torch_fit_refuses_a_loader_of_an_iterable_dataset.md)
- [Five ordinary modules are refused, or fail with no cause](bugs/torch_five_ordinary_modules_are_refused.md)
- [A module's frozen weight trains when it is listed](bugs/torch_frozen_weight_trains_when_it_is_listed.md)
- [A gradient that was taken inside `forward` was differentiated again](bugs/torch_gradient_inside_forward_keeps_its_graph.md)
- [An imported gradient is NaN beside an infinity, where PyTorch's is not](bugs/torch_gradient_is_nan_beside_an_infinity.md)
- [Gradients differed at the bounds of `clamp`](bugs/torch_gradients_differ_at_the_bounds_of_clamp.md)
- [Gradients stopped in other places than PyTorch's](bugs/torch_gradients_stop_in_other_places.md)
- [Ids are rounded by an example of floats](bugs/torch_ids_are_rounded_by_a_float_example.md)
- [If the example's ids are int32, a table by key trains on the low 32 bits of each key, and its server finds none](bugs/torch_keys_are_cut_to_32_bits_by_an_int32_example.md)
- [A module with a large vocabulary took minutes to load](bugs/torch_large_containers_load_slowly.md)
- [Some later calls of a module still differed from its first](bugs/torch_later_calls_that_were_not_tried.md)
- [`torch.linspace` fixes a length](bugs/torch_linspace_fixes_a_length.md)
- [Loading initializes real layers again](bugs/torch_load_initializes_real_layers_again.md)
- [Loading a module left its parameters frozen](bugs/torch_load_leaves_parameters_frozen.md)
- [Loading a module wrote made-up values to its open log](bugs/torch_load_logs_made_up_values.md)
- [Loading a module lost what the program really wrote or logged](bugs/torch_load_loses_real_logs.md)
- [Loading a module from the meta device advances PyTorch's generator](bugs/torch_load_of_a_meta_module_advances_the_generator.md)
- [`sw.torch.load` of a module that serves by key raises a bare `KeyError`](bugs/torch_load_of_a_served_module_raises_key_error.md)
- [Loading a module destroyed the checkpoint that it writes now and then](bugs/torch_load_overwrites_the_modules_checkpoint.md)
- [A module that only logged a tensor's values was refused, and some that used them were not](bugs/torch_logging_of_values_is_refused.md)
- [A PyTorch program with a table by key cannot be resumed after a crash, unless it seeds PyTorch](bugs/torch_loop_with_a_table_by_key_cannot_resume.md)
- [A `max` of a length failed a correct step, and `squeeze(0)` failed none](bugs/torch_max_of_a_length_fails_a_correct_step.md)
- [A module from the meta device cannot be called once it has its weights](bugs/torch_meta_module_cannot_be_called_once_it_has_its_weights.md)
- [A module on the meta device that can tell that it is traced](bugs/torch_meta_module_that_can_tell_it_is_traced.md)
- [A weight on the meta device starts from an earlier draw](bugs/torch_meta_weight_starts_from_an_earlier_draw.md)
- [The comparison in miniature refuses right modules](bugs/torch_miniature_refuses_right_modules.md)
- [A change of a module after its load is ignored](bugs/torch_module_changed_after_load_is_ignored.md)
- [A module that `sw.torch.load` refuses as differing from PyTorch is accepted, and trains wrongly, once its table is on the meta device](bugs/torch_module_that_is_not_compared_trains_wrongly.md)
- [In a module that indexes a table by key, as `self.items.weight(ids)`, each negative key is trained as another key](bugs/torch_negative_key_gets_two_rows_when_the_weight_is_indexed.md)
- [A label of -1 trained as the last class](bugs/torch_negative_label_trains_as_the_last_class.md)
- [An optimized ONNX file trained wrongly](bugs/torch_optimized_onnx_trains_wrongly.md)
- [PyTorch's own tests for a length of 1 are not checked](bugs/torch_own_tests_for_a_length_of_one_are_unchecked.md)
- [A parameter in a list or a closure became a constant](bugs/torch_parameter_reached_another_way_is_frozen.md)
- [A parametrized layer on the meta device raises PyTorch's own error](bugs/torch_parametrized_layer_on_the_meta_device_raises.md)
- [A reentrant checkpoint froze the model](bugs/torch_reentrant_checkpoint_freezes_the_model.md)
- [A served table by key fails in ordinary modules](bugs/torch_served_table_by_key_fails_in_ordinary_modules.md)
- [A served module that reads its embedding's `padding_idx` predicts otherwise than it did in training](bugs/torch_server_counts_padding_because_padding_idx_is_changed.md)
- [`sw.torch.load_weights` passes over a buffer that training changed, if it is not persistent](bugs/torch_server_forgets_a_trained_buffer_that_is_not_persistent.md)
- [A table by key that is looked up with `F.embedding_bag`, `F.embedding` or `weight(ids)` is served wrongly](bugs/torch_server_takes_keys_for_rows_in_a_functional_lookup.md)
- [A slice with one element fails a step](bugs/torch_slice_of_length_one_fails_a_step.md)
- [A squeeze of one selected row worked on other axes than in PyTorch](bugs/torch_squeeze_of_one_selected_row.md)
- [A length that a bare `squeeze()` changes hides behind zeroes](bugs/torch_squeezed_length_hides_behind_zeroes.md)
- [A module's state in a Python list is frozen](bugs/torch_state_in_a_list_is_frozen.md)
- [Plain state that training changes and only evaluation reads was frozen](bugs/torch_state_that_only_evaluation_reads_is_frozen.md)
- [`SyncBatchNorm` was not synchronized](bugs/torch_sync_batch_norm_is_not_synchronized.md)
- [A PyTorch table that looks untrained loses its values](bugs/torch_table_that_looks_untrained_loses_its_values.md)
- [`take_along_dim` fixes the size of the batch](bugs/torch_take_along_dim_fixes_the_batch.md)
- [Three known issues of PyTorch modules had been restated as limits](bugs/torch_three_limits_of_tracing.md)
- [`load_weights(module, model.state_dict(session))` drops the keys of a tied table, and serves it as a plain one](bugs/torch_tied_table_by_key_is_served_as_a_plain_one.md)
- [A served bag counts its padding, if its table by key is tied to an embedding with no `padding_idx`](bugs/torch_tied_tables_by_key_disagree_about_padding.md)
- [Ties in a sort refused a correct module](bugs/torch_ties_in_a_sort_refuse_a_correct_module.md)
- [A tiny change before a choice is taken for rounding](bugs/torch_tiny_change_before_a_choice_is_unseen.md)
- [A part from `torch.jit.trace` is refused](bugs/torch_traced_part_is_refused.md)
- [Tracing a module disturbed other threads](bugs/torch_tracing_disturbs_other_threads.md)
- [`model.train()` left parts in evaluation mode](bugs/torch_train_leaves_parts_in_evaluation_mode.md)
- [Nothing compared a translation with PyTorch](bugs/torch_translation_is_not_compared.md)
- [A buffer that is not persistent can be a constant in another graph](bugs/torch_unsaved_buffer_is_a_constant_in_another_graph.md)
- [A length that varies was not an `int`](bugs/torch_varying_length_is_no_int.md)
- [`sw.init.warm(new=...)` is ignored in silence for a prefixed PyTorch model's variables, and for optimizer state](bugs/torch_warm_start_ignores_names_in_new.md)
- [A weight that is frozen for one call, or replaced, is trained](bugs/torch_weight_frozen_for_a_call_or_replaced_is_trained.md)
- [A weight outside the `state_dict` was a constant](bugs/torch_weight_outside_the_state_dict_is_a_constant.md)
- [A write through `.data` gave a buffer a gradient](bugs/torch_write_through_data_gives_a_buffer_a_gradient.md)
- [A write through `.data` to a weight on the meta device is lost](bugs/torch_write_through_data_to_a_meta_weight.md)
- [A write through `.data` to a weight on the meta device can go unseen](bugs/torch_write_to_a_meta_weight_from_elsewhere_is_lost.md)
- [A write to an ONNX model's constant is lost on the next night](bugs/write_to_an_onnx_constant_is_lost_on_the_next_night.md)

## The store was trusted, or tidied, on too little evidence

Backups, copies and damage look like the store in use. Each proof was a request of its own.

- [A cluster that started on a backup deleted it](bugs/backup_is_destroyed_when_put_back.md)
- [A backup lost its manifest if it came back while a mark was written](bugs/backup_loses_its_manifest_while_a_mark_is_written.md)
- [A backup that replaced damaged allowances lost its revocations](bugs/backup_over_damaged_allowances_loses_its_revocations.md)
- [A backup that lacks a manifest passes the check](bugs/backup_that_lacks_a_manifest_passes_the_check.md)
- [A backup that was tried out shuts its cluster out](bugs/backup_that_was_tried_out_shuts_its_cluster_out.md)
- [A backup without its allowances passes the check](bugs/backup_without_its_allowances_passes_the_check.md)
- [`check` believes an identity that the backup's files contradict](bugs/check_believes_an_identity_that_the_backups_files_contradict.md)
- [The check passes a backup without a loop's final save](bugs/check_passes_a_backup_without_a_loops_final_save.md)
- [Cleaning deletes files that are not the store's](bugs/clean_deletes_files_that_are_not_the_stores.md)
- [Cleaning deletes the files of another bucket of 0.2](bugs/clean_deletes_the_files_of_another_bucket_of_0_2.md)
- [Cleaning keeps a life that had lost its identity and its fences](bugs/clean_keeps_a_life_with_no_identity_or_fences.md)
- [A copied workspace cannot be a source until it is opened](bugs/copied_workspace_cannot_be_a_source_until_it_is_opened.md)
- [A range tombstone drops a copied workspace](bugs/copied_workspace_is_dropped_and_opens_empty.md)
- [A copied workspace outranked acknowledged saves](bugs/copied_workspace_outranks_acknowledged_saves.md)
- [A copy by hand is spoilt by requests that are under way](bugs/copy_by_hand_is_spoilt_by_requests_under_way.md)
- [A log that knows a workspace never uses its copy](bugs/copy_is_never_used_if_a_stopped_clusters_log_knows_it.md)
- [A copy loses its checkpoints to a stopped log](bugs/copy_loses_its_checkpoints_to_a_stopped_log.md)
- [A copy that is made while the log is in doubt has no witness](bugs/copy_made_in_doubt_has_no_witness.md)
- [A remembered drop takes a copied workspace](bugs/copy_says_copied_for_a_workspace_that_opens_empty.md)
- [A damaged part counts as sound if it was missing first](bugs/damaged_part_counts_as_sound_if_it_was_missing_first.md)
- [A damaged tombstone fails every later backup](bugs/damaged_tombstone_fails_every_later_backup.md)
- [Deletions go on in a backup that is moved into the store's place](bugs/deletions_go_on_in_a_backup_that_is_moved_into_place.md)
- [A draft of history passed for a saved workspace](bugs/draft_of_history_passes_for_a_saved_workspace.md)
- [The drafts of records were never swept](bugs/drafts_of_records_are_never_swept.md)
- [The drop of a damaged variable took the others too](bugs/drop_of_a_damaged_variable_takes_the_others_too.md)
- [A workspace that is dropped after a put-back counts as unrecoverable](bugs/dropped_workspace_counts_as_unrecoverable_after_a_put_back.md)
- [An erased workspace cannot be copied in once the cluster has started](bugs/erased_workspace_cannot_be_copied_in_once_the_cluster_has_started.md)
- [An export believes the old identity of a mirror](bugs/export_believes_the_old_identity_of_a_mirror.md)
- [A failed full save on a full store stops its workspace](bugs/failed_full_save_on_a_full_store_stops_its_workspace.md)
- [A finished loop returns a damaged final save](bugs/finished_loop_returns_a_damaged_final_save.md)
- [A first value that went with the store was not written again](bugs/first_value_is_not_written_again.md)
- [The first write after a save needs the store](bugs/first_write_after_a_save_needs_the_store.md)
- [A folder that had been moved aside was still believed](bugs/folder_that_was_moved_aside_is_believed.md)
- [A full disk leaves a put-back unfinished for good](bugs/full_disk_in_a_put_back_leaves_a_store_that_nothing_mends.md)
- [A full save needs the older files of history](bugs/full_save_needs_the_older_files_of_history.md)
- [Going back to a backup discarded a first value that the backup had](bugs/going_back_to_a_backup_discards_a_first_value.md)
- [Going back to a backup undoes a drop that should stand](bugs/going_back_to_a_backup_undoes_a_standing_drop.md)
- [A growth outlasts the backup that is put back](bugs/growth_outlasts_the_backup_that_is_put_back.md)
- [A deletion that was cut short left a manifest that passed for a backup's](bugs/half_done_deletion_leaves_a_manifest_that_passes_for_a_backup.md)
- [`put-back --incomplete` does not fall back from a file that is cut short](bugs/incomplete_put_back_does_not_fall_back_from_a_file_cut_short.md)
- [A log in doubt does not wait for a witness whose copies it has given up](bugs/late_witness_is_not_awaited.md)
- [A later backup erases what a cluster with no save had confirmed](bugs/later_backup_erases_what_a_cluster_with_no_save_confirmed.md)
- [A later manifest ended a long sweep](bugs/later_manifest_ends_a_long_sweep.md)
- [A lost store cannot be filled again as the guide says](bugs/lost_store_cannot_be_filled_again_as_the_guide_says.md)
- [A machine with the only sound copy is awaited without end](bugs/machine_with_the_only_sound_copy_is_awaited_without_end.md)
- [A manifest that landed in a backup vouched for files that were not there](bugs/manifest_in_a_backup_vouches_for_missing_files.md)
- [Manifests piled up when their marks were refused](bugs/manifests_pile_up_when_marks_are_refused.md)
- [Masters with no log take an empty mount point for the store](bugs/masters_with_no_log_take_an_empty_mount_point_for_the_store.md)
- [A mirrored mark of a copy undoes a drop](bugs/mirrored_mark_of_a_copy_undoes_a_drop.md)
- [A missing part passed for a store that had been put back](bugs/missing_part_passes_for_a_backup.md)
- [A name is lost though the right backup has it](bugs/name_is_lost_though_the_right_backup_has_it.md)
- [A named save that a put-back interrupts spoils every later backup](bugs/named_save_that_a_put_back_interrupts_spoils_every_later_backup.md)
- [A neighbour's save lets deletions go on in a moved backup](bugs/neighbours_save_lets_deletions_go_on_in_a_moved_backup.md)
- [A new leader gave up the last sound copy of a shard](bugs/new_leader_discards_the_last_sound_copy.md)
- [One file of history costs every checkpoint](bugs/one_file_of_history_costs_every_checkpoint.md)
- [An open session misses the loss when the disks and the store go back](bugs/open_session_misses_the_loss_when_disks_and_store_go_back.md)
- [`put-back` copies unchecked files that the leader then trusts](bugs/put_back_copies_unchecked_files_that_the_leader_then_trusts.md)
- [Checkpoints that a put-back erased crowd out a loop's final save](bugs/put_back_makes_erased_checkpoints_crowd_out_a_loops_final_save.md)
- [The put-back of a mirror is not whole](bugs/put_back_of_a_mirror_leaves_a_store_that_is_not_whole.md)
- [A put-back revives a workspace that was dropped before the masters' log began](bugs/put_back_revives_a_workspace_dropped_before_the_masters_log_began.md)
- [A put-back tells no loss of a warm-started variable's steps](bugs/put_back_tells_no_loss_of_a_warm_started_variables_steps.md)
- [A put-back undoes a drop whose tombstone is damaged or replaced](bugs/put_back_undoes_a_drop_whose_tombstone_is_damaged_or_replaced.md)
- [A refused copy makes every later backup fail its check](bugs/refused_copy_makes_every_later_backup_fail_its_check.md)
- [Refused marks brought endless manifests, and kept all garbage](bugs/refused_marks_bring_endless_manifests_and_keep_garbage.md)
- [A repair deletes the later backup's last save](bugs/repair_deletes_the_later_backups_last_save.md)
- [A repair hides a new variable from the next delta](bugs/repair_hides_a_new_variable_from_the_next_delta.md)
- [A repair hid a saved model behind an empty checkpoint](bugs/repair_hides_a_saved_model_behind_an_empty_checkpoint.md)
- [A restarted home reloads a damaged part beside its standby](bugs/restarted_home_reloads_a_damaged_part_beside_its_standby.md)
- [A restore gave up the shards for parts that were gone](bugs/restore_gives_up_the_shards_for_parts_that_are_gone.md)
- [A restore of a damaged checkpoint destroys the live model](bugs/restore_of_a_damaged_checkpoint_destroys_the_model.md)
- [A save was acknowledged without its parts](bugs/save_acknowledged_without_its_parts.md)
- [Save after a restore is retired by the next one](bugs/save_after_a_restore_is_retired_by_the_next_one.md)
- [A save straight after a restore retires the oldest checkpoint](bugs/save_after_a_restore_retires_the_restored_checkpoint.md)
- [A save was acknowledged after its manifest had been found gone](bugs/save_is_acknowledged_after_its_manifest_was_found_gone.md)
- [A save retires a backup's repair for a moment](bugs/save_retires_a_backups_repair_for_a_moment.md)
- [A save retires the backup's checkpoint too soon](bugs/save_retires_the_backups_checkpoint_too_soon.md)
- [A saved variable that no step has changed rolls everything back](bugs/saved_variable_that_no_step_has_changed_rolls_everything_back.md)
- [A backup that was tried after an older one lost its checkpoints](bugs/second_backup_loses_its_checkpoints.md)
- [A second start on old disks shuts out a session](bugs/second_start_on_old_disks_shuts_out_a_session.md)
- [Training stops if the store goes just after a save](bugs/training_stops_if_the_store_goes_just_after_a_save.md)
- [A manifest that could not be deleted passed for a backup's](bugs/undeleted_manifest_passes_for_a_backup.md)
- [An unfinished drop takes a later copy](bugs/unfinished_drop_takes_a_later_copy.md)
- [A workspace without its manifest is not in the status](bugs/workspace_without_its_manifest_is_not_in_the_status.md)
- [A workspace without its manifest opened empty](bugs/workspace_without_its_manifest_opens_empty.md)
- [A workspace without its manifest opens empty behind an older tombstone](bugs/workspace_without_its_manifest_opens_empty_behind_an_older_tombstone.md)

## Intent was guessed

Names, shapes and samples stood in for what a program could have declared.

- [Reading a table's counts turned off the refusal of a table with no keys](bugs/counts_lets_pretrained_vectors_be_dropped.md)
- [A listed export was silent about the rows that it did not list](bugs/listed_exports_hide_what_they_do_not_list.md)
- [A warm start with "append" fills a padding row with random numbers](bugs/appended_table_gets_a_random_padding_row.md)
- [With "append", a padding row is random if the table has a second row of zeroes](bugs/appended_table_with_another_zero_row_gets_a_random_padding_row.md)
- [A mask of zeroes and ones fails on a share of empty histories](bugs/attention_mask_of_zeroes_and_ones_fails_on_an_empty_share.md)
- [Attention takes an additive mask for its opposite](bugs/attention_takes_an_additive_mask_for_its_opposite.md)
- [Backup and temporary folders are trained on](bugs/backup_and_temporary_folders_are_trained_on.md)
- [A changed hash passes behind a remainder or a cross](bugs/changed_hash_passes_behind_a_remainder_or_a_cross.md)
- [A table is looked up under another hash with no error, if it is frozen, or if a warm start moved its columns](bugs/changed_hash_passes_for_a_frozen_or_widened_table.md)
- [A changed hash passes through a rearranged float matrix](bugs/changed_hash_passes_through_a_rearranged_float_matrix.md)
- [A changed mask or offset gives hashed ids other rows with no error](bugs/changed_mask_or_offset_of_a_hash_passes.md)
- [Changed offsets of a fed matrix pass](bugs/changed_offsets_of_a_fed_matrix_pass.md)
- [Changed offsets pass behind a hash of a stack, or if they are computed](bugs/changed_offsets_pass_in_their_commonest_forms.md)
- [A changed remainder passes beside the plain ids](bugs/changed_remainder_passes_beside_the_plain_ids.md)
- [A change in a vector of remainders passes](bugs/changed_vector_of_remainders_passes.md)
- [Two columns of one table can swap their hash counts unseen](bugs/columns_that_swap_hash_counts_are_not_seen.md)
- [Common rows that are sorted among new ones are trained on again](bugs/common_rows_sorted_among_new_ones_are_trained_on_again.md)
- [Days in other formats are left out in silence](bugs/days_in_other_formats_are_left_out_in_silence.md)
- [Days that hardly differ are refused as copies](bugs/days_that_hardly_differ_are_refused_as_copies.md)
- [`sw.evaluate` refuses a large loader that has no length](bugs/evaluate_refuses_a_large_loader_with_no_length.md)
- [Evaluation beside training leaves out its first batches](bugs/evaluation_beside_training_leaves_out_its_first_batches.md)
- [An evaluation under a new name takes another model's kind of id](bugs/evaluation_under_a_new_name_takes_another_models_kind_of_id.md)
- [An exact copy of a read file is trained on again](bugs/exact_copy_of_a_read_file_is_trained_on_again.md)
- [A fed additive mask of only zeroes hides everything](bugs/fed_additive_mask_of_zeroes_hides_everything.md)
- [`sw.fit` saves without its last gradients, and `apply_pending` says none wait, if the update comes by `g.after`](bugs/fit_leaves_gradients_pending_behind_a_control_edge.md)
- [A float matrix holds a table to columns that it does not use](bugs/float_matrix_holds_a_table_to_columns_it_does_not_use.md)
- [`grow` drops a variable whose name has a tilde](bugs/grow_drops_a_variable_whose_name_has_a_tilde.md)
- [`grow` repeats a weight that is named after the table](bugs/grow_repeats_a_weight_that_is_named_after_the_table.md)
- [A grown table with a padding row refuses its new remainder](bugs/grown_table_with_a_padding_row_refuses_its_new_remainder.md)
- [Ids in one matrix confuse the record of hashes](bugs/ids_in_one_matrix_confuse_the_record_of_hashes.md)
- [A table by key named "user" wipes trained rows of a second table by key named "user/country](bugs/keyed_table_wipes_the_rows_of_one_named_after_it.md)
- [A linear layer leaves a kernel's bias behind](bugs/linear_leaves_a_kernels_bias_behind.md)
- [New files with the old footers passed a resumed loop and a plain step](bugs/look_alike_files_pass_a_resumed_loop_and_a_plain_step.md)
- [A matrix that loses a column and later gains one is refused](bugs/matrix_that_loses_a_column_and_later_gains_one_is_refused.md)
- [A file whose corrupt page had been mended was taken for a new one](bugs/mended_file_is_taken_for_a_new_one.md)
- [A metric that is named after a variable keeps its counts in a warm start](bugs/metric_named_after_a_variable_keeps_its_counts.md)
- [New days are refused as copies every night](bugs/new_days_are_refused_as_copies_every_night.md)
- [New files that differ only outside the sample are begun in the middle](bugs/new_files_that_differ_outside_the_sample_are_begun_in_the_middle.md)
- [A name in `new` is refused before its variable is declared](bugs/new_is_refused_before_its_variable_is_declared.md)
- [After a warm start, a new key starts from whatever the source had in its free row, and not from `init` or `rest`](bugs/new_key_after_a_warm_start_ignores_its_initial_value.md)
- [A newly admitted key starts from another id's trained row and optimizer state, and not from `init`](bugs/new_key_inherits_a_row_that_was_never_reset.md)
- [A night that trained only new weights was trained on again](bugs/night_that_trains_only_new_weights_is_trained_again.md)
- [A normalized plain table starts from one by key](bugs/normalized_plain_table_starts_from_one_by_key.md)
- [The record of offsets refuses programs in which no row changes](bugs/offsets_of_one_input_are_refused_though_no_row_changes.md)
- [A weight from an older night hid the model's record](bugs/older_frozen_weight_hides_the_record_of_a_renamed_dataset.md)
- [Plain folders are taken for Iceberg or Hive tables](bugs/plain_folders_are_taken_for_iceberg_or_hive_tables.md)
- [A plain merge of files whose rows repeat is trained on again](bugs/plain_merge_of_files_whose_rows_repeat_is_trained_on_again.md)
- [A publication kept undone weights, or took servers back](bugs/publication_goes_by_the_order_of_steps.md)
- [A remainder that is no hash holds a table to its count](bugs/remainder_that_is_no_hash_holds_a_table_to_its_count.md)
- [Repetitive rows that are repacked and sorted are trained on again](bugs/rows_repacked_and_sorted_are_trained_again.md)
- [Rows that are repacked into another folder, or with new rows, are trained on again](bugs/rows_repacked_elsewhere_are_trained_again.md)
- [A run whose name began with "unnamed-" was not told of losses](bugs/run_named_unnamed_misses_losses.md)
- [A scorer with shifted offsets passes once a column has gone](bugs/scorer_with_shifted_offsets_passes_once_a_column_has_gone.md)
- [New files with last night's footers were begun in the middle](bugs/second_night_skips_rows_of_look_alike_files.md)
- [A sorted repack of a read file is trained on again](bugs/sorted_repack_of_a_read_file_is_trained_on_again.md)
- [Sound state of a table by key is called stale](bugs/sound_state_of_a_table_by_key_is_called_stale.md)
- [A stated form of ids overruled the record](bugs/stated_form_of_ids_overrules_the_record.md)
- [A student skips files if a forward step is compiled first](bugs/student_skips_files_if_a_forward_step_is_compiled_first.md)
- [A student skips the files that its frozen teacher has read](bugs/student_skips_the_files_that_its_frozen_teacher_has_read.md)
- [A table is held to other tables' remainders](bugs/table_is_held_to_other_tables_remainders.md)
- [A table without its padding row no longer fits](bugs/table_without_its_padding_row_no_longer_fits.md)
- [A weight that is named like optimizer state is left out of an export of weights](bugs/untrained_weight_named_like_state_is_not_exported.md)
- [An unused layer made a warm start refuse `only_new`](bugs/unused_layer_makes_a_warm_start_refuse_only_new.md)
- [A warm start accepts a column that means something else](bugs/warm_start_accepts_a_column_that_means_something_else.md)
- [A warm start from the workspace's own last save is ignored in silence, and training goes on from untrained weights](bugs/warm_start_from_own_save_keeps_cold_weights.md)
- [A warm start resets a variable that is named after a dataset](bugs/warm_start_resets_a_variable_named_after_a_dataset.md)
- [A warm table by key is called stale if it is evaluated first](bugs/warm_table_by_key_is_called_stale_if_it_is_evaluated_first.md)
- [A weight that another program brings spoils the record of files](bugs/weight_of_a_scoring_program_spoils_the_record_of_files.md)
- [A weight that only scoring uses spoilt the record of files](bugs/weight_that_only_scoring_uses_spoils_the_record_of_files.md)
- [Weights that a dataset never trains void its record of files](bugs/weights_that_a_dataset_never_trains_void_its_record.md)
- [Weights with no record count as having read nothing](bugs/weights_with_no_record_count_as_having_read_nothing.md)

## Time was charged to the wrong call, or to none

The bound of 30 s rests on telling a stall from honest work, for each kind of wait.

- [A machine in a crash loop blocked recovery](bugs/a_crash_looping_machine_blocks_recovery.md)
- [A step that was still arriving failed for another step's shard](bugs/arriving_step_fails_for_another_steps_shard.md)
- [A step that is still arriving can fail for rows that it leaves alone](bugs/arriving_step_fails_for_rows_that_it_leaves_alone.md)
- [A step that was still arriving outlasted its shard](bugs/arriving_step_outlasts_its_shard.md)
- [Brief silences failed a long step that was getting on](bugs/brief_silences_fail_a_long_step.md)
- [An answer that is on its way puts off the error](bugs/buffered_answer_puts_off_the_error.md)
- [A call behind a step is not judged by its own shards](bugs/call_behind_a_step_is_not_judged_by_its_own_shards.md)
- [Calls behind a long answer run out on a client's thin link](bugs/calls_behind_a_long_answer_run_out.md)
- [Calls ended late under a fault that repeats](bugs/calls_end_late_under_a_fault_that_repeats.md)
- [A commit cleared the stalls of a step that was itself stuck](bugs/commit_clears_the_stalls_of_a_step_that_is_stuck.md)
- [Drains fail a long step after one brief silence](bugs/drains_fail_a_long_step_after_one_brief_silence.md)
- [Drains fail a long step beside silences that it would outlast](bugs/drains_fail_a_long_step_beside_silences_that_it_would_outlast.md)
- [Drains put off the error of a stalled step](bugs/drains_put_off_the_error_of_a_stalled_step.md)
- [A drop behind a stalled step ends late](bugs/drop_behind_a_stalled_step_fails_late.md)
- [A fault during a commit was blamed on no step](bugs/fault_during_a_commit_is_blamed_on_no_step.md)
- [A first value fails late beside a running step](bugs/first_value_fails_late_beside_a_running_step.md)
- [A flapping machine failed a step that was only waiting for its turn](bugs/flapping_machine_fails_a_step_that_waits_its_turn.md)
- [A fork fails after 50 seconds, and says that nothing changed](bugs/fork_fails_after_50_seconds_and_says_nothing_changed.md)
- [`history` and `fit` hang while another session trains](bugs/history_and_fit_hang_while_another_session_trains.md)
- [A large write fails if one agent is cut from the store](bugs/large_write_fails_if_one_agent_is_cut_from_the_store.md)
- [A large write can get its error after more than 30 seconds](bugs/large_write_outlasts_the_bound.md)
- [Listing a hung folder hung the client](bugs/listing_a_hung_folder_hangs_the_client.md)
- [A listing of over two minutes stopped all saves](bugs/listing_many_parts_times_out_so_no_save_ends.md)
- [A long step failed for a shard that it did not use](bugs/long_step_fails_for_a_shard_it_does_not_use.md)
- [A lost connection undid a short attempt, and no stall was counted](bugs/lost_link_undoes_a_short_attempt_for_free.md)
- [A move over a breaking link never ended](bugs/move_over_a_breaking_link_never_ends.md)
- [One change of leader fails a step that waits for its turn](bugs/one_change_of_leader_fails_a_step_that_waits_its_turn.md)
- [One drain after another failed a long step](bugs/one_drain_after_another_fails_a_long_step.md)
- [One failed record ends a save's wait](bugs/one_failed_record_ends_a_saves_wait.md)
- [One silent range fails a delta](bugs/one_silent_range_fails_a_delta_after_two_minutes.md)
- [Overlapping saves fail on a store that answers](bugs/overlapping_saves_fail_on_a_store_that_answers.md)
- [A program's own pause expires its large fetches](bugs/own_pause_expires_large_fetches.md)
- [A client that was paused blames the cluster](bugs/paused_client_blames_the_cluster.md)
- [A paused program loses its snapshot](bugs/paused_program_loses_its_snapshot.md)
- [A read or a save behind an arriving step outlasted its shard](bugs/read_behind_an_arriving_step_outlasts_its_shard.md)
- [A read behind failing steps ended late](bugs/read_behind_failing_steps_ends_late.md)
- [A read ran out on a client's thin link](bugs/read_runs_out_on_a_thin_link.md)
- [A read started again for ever](bugs/read_starts_again_for_ever.md)
- [Reconnections restarted a long step for ever](bugs/reconnections_restart_a_long_step_for_ever.md)
- [A read that starts again can fail every call of its session, though nothing is wrong](bugs/restarted_read_fails_its_session_in_a_calm.md)
- [Retried saves never caught up](bugs/retried_saves_never_catch_up.md)
- [An S3 server that answered only probes held calls for minutes](bugs/s3_that_answers_only_probes_holds_calls_for_minutes.md)
- [A save behind failing steps ends late](bugs/save_behind_failing_steps_ends_late.md)
- [A save behind slow steps is not charged for a failing store](bugs/save_behind_slow_steps_is_not_charged_for_a_failing_store.md)
- [A save ends late if the log is lost while the store fails](bugs/save_ends_late_if_the_log_is_lost_while_the_store_fails.md)
- [A save hung on a store that took no writes](bugs/save_hangs_on_a_store_that_takes_no_writes.md)
- [A save of a long history was not confirmed](bugs/save_of_a_long_history_is_not_confirmed.md)
- [A scrub of a small workspace makes no headway](bugs/scrub_of_a_small_workspace_makes_no_headway.md)
- [Short freezes put a step's error off for minutes](bugs/short_freezes_put_the_error_off_for_minutes.md)
- [A silent store kills a step that does not need it](bugs/silent_store_kills_a_step_that_does_not_need_it.md)
- [A reader that was slow to start again could do so for ever](bugs/slow_reader_starts_again_for_ever.md)
- [Small saves fail on a store that only straggles](bugs/small_saves_fail_on_a_store_that_only_straggles.md)
- [A step behind its session's failing step ends late](bugs/step_behind_its_sessions_failing_step_ends_late.md)
- [A step gave up on a store that was answering](bugs/step_gives_up_on_a_store_that_answers.md)
- [A step hung on a silent file on S3](bugs/step_hangs_on_a_silent_s3_file.md)
- [A step that faults keep restarting gets its error late](bugs/step_that_faults_keep_restarting_fails_late.md)
- [A step waited without limit for a freezing machine to take up its plan](bugs/step_waits_for_a_freezing_machine_to_take_up_its_plan.md)
- [A step waited for ever on a machine that kept freezing](bugs/step_waits_for_ever_on_a_machine_that_keeps_freezing.md)
- [A step with a dead shard waited behind a long step](bugs/step_with_a_dead_shard_waits_behind_a_long_step.md)
- [A stopped leader's kernel put off the error](bugs/stopped_leaders_kernel_puts_off_the_error.md)
- [Tiny steps waited for over 30 s on a lossy link](bugs/tiny_steps_wait_on_a_lossy_link.md)
- [A tiny warm start failed for the time that its large headers took](bugs/tiny_warm_start_fails_for_its_large_headers.md)
- [Tries slow a recovery on a store that is slow at every request](bugs/tries_slow_a_recovery_on_a_slow_store.md)
- [Two faults elsewhere failed a long move](bugs/two_faults_elsewhere_fail_a_long_move.md)
- [Drains that are undone early fail a long step](bugs/undone_drains_fail_a_long_step.md)
- [Very short freezes went unseen](bugs/very_short_freezes_go_unseen.md)
- [The wait for a machine is left out of a call's stalls](bugs/wait_for_a_machine_is_left_out_of_a_calls_stalls.md)
- [A large write gives up at its first frozen agent](bugs/write_gives_up_at_its_first_frozen_agent.md)
- [A write to S3 that drains slowly is given up](bugs/write_that_drains_slowly_is_given_up.md)

## Memory or room was not counted

Each buffer, queue and copy had an allowance of its own, or none.

- [A rollback soon after a load read every shard on disk again](bugs/rollback_after_a_load_reads_every_shard.md)
- [A preload outlived its use](bugs/preload_outlives_its_use.md)
- [The reads of abandoned warm starts piled up on a task](bugs/abandoned_file_reads_escape_task_memory.md)
- [The small writes of abandoned warm starts, and their ids, took any amount of a task's memory](bugs/abandoned_small_writes_escape_task_memory.md)
- [The writes of abandoned warm starts took any amount of a task's memory](bugs/abandoned_writes_escape_task_memory.md)
- [Embedding bags that fit fail for memory on the task that pools them](bugs/bags_that_fit_fail_for_memory_on_the_task_that_pools_them.md)
- [The comparison with PyTorch ignores a container's memory](bugs/comparison_ignores_a_containers_memory.md)
- [A small graph on many shards took the masters' memory](bugs/compiling_a_sharded_chain_exhausts_the_masters.md)
- [The decay of a table with two copies runs only once](bugs/decay_of_a_table_with_two_copies_runs_only_once.md)
- [Decays that each fit fail for disk when they are submitted together](bugs/decays_that_each_fit_fail_for_disk_when_submitted_together.md)
- [A delayed dense step that only just fits is refused when it is planned again](bugs/delayed_dense_step_that_only_just_fits_is_refused_when_planned_again.md)
- [A dense step that only just fits fails after a failover](bugs/dense_step_that_only_just_fits_fails_after_a_failover.md)
- [Dropped variables came back and crowded out a saved model](bugs/dropped_variables_return_and_crowd_out_a_saved_model.md)
- [The room of a table with billions of rows was counted wrongly](bugs/elastic_tables_were_counted_wrongly.md)
- [Finished evaluations exhaust the masters for good](bugs/finished_evaluations_exhaust_the_masters_for_good.md)
- [`fit` keeps its callback's constants beyond its limit](bugs/fit_keeps_its_callbacks_constants.md)
- [Forks and warm starts escape the store's limit](bugs/forks_and_warm_starts_escape_the_store_limit.md)
- [Forks at once take a task past its memory](bugs/forks_at_once_take_a_task_past_its_memory.md)
- [A guest took the memory that its host's own tower needed](bugs/guest_takes_its_hosts_memory.md)
- [The headers of many safetensors files took any amount of a task's memory](bugs/headers_of_many_files_escape_task_memory.md)
- [A large read of empty rows is called overloaded](bugs/large_read_of_empty_rows_is_called_overloaded.md)
- [A late machine made a step that fits fail for memory](bugs/late_machine_fails_a_step_for_memory.md)
- [One call of `losses()` took the masters' memory](bugs/listing_losses_exhausts_the_masters.md)
- [Lookups and scatters took memory that nothing counted](bugs/lookups_and_scatters_escape_task_memory.md)
- [A lowered quota stops a delayed job for good](bugs/lowered_quota_stops_a_delayed_job_for_good.md)
- [Many users' warm starts took three times a task's memory](bugs/many_users_warm_starts_escape_task_memory.md)
- [A shard's marks of changed rows are not counted](bugs/marks_of_changed_rows_escape_task_memory.md)
- [A neighbour's plan reserves half a task, and a drain finds no room](bugs/neighbours_plan_reserves_half_a_task_so_a_drain_loses_steps.md)
- [One large batch stops a delayed job within its quota](bugs/one_large_batch_stops_a_delayed_job_within_its_quota.md)
- [One oversized batch made a step unplaceable](bugs/one_oversized_batch_makes_a_step_unplaceable_after_a_fault.md)
- [One user's recovery takes the memory of another's steps](bugs/one_users_recovery_takes_the_memory_of_anothers_steps.md)
- [One user's sessions take all of a master's open files](bugs/one_users_sessions_take_all_of_a_masters_files.md)
- [One user's step fills another's share of the disk](bugs/one_users_step_fills_anothers_share_of_the_disk.md)
- [Decoding a Parquet page takes memory that nothing counts](bugs/parquet_pages_escape_task_memory.md)
- [A passing shortage made a step unplaceable](bugs/passing_shortage_makes_a_step_unplaceable.md)
- [Pending gradients are taken for free memory](bugs/pending_gradients_are_taken_for_free_memory.md)
- [Pending gradients escape the quota and the task's memory](bugs/pending_gradients_escape_the_quota_and_task_memory.md)
- [The pending gradients of steps in flight pass a quota](bugs/pending_gradients_of_steps_in_flight_pass_a_quota.md)
- [Versions that are pinned behind a staged write take memory that nothing reserved](bugs/pins_behind_a_staged_write_escape_task_memory.md)
- [A plan passed the memory check and never ran](bugs/plan_passes_the_memory_check_and_never_runs.md)
- [A prediction scored one file again and again](bugs/prediction_scores_one_file_for_ever.md)
- [The answers to clients' reads are not counted on a task](bugs/reads_escape_task_memory.md)
- [A recovery is placed by the pending gradients at the crash](bugs/recovery_is_placed_by_the_pending_gradients_at_the_crash.md)
- [A recovery on a slow store fails without a temporary folder](bugs/recovery_on_a_slow_store_fails_without_a_temporary_folder.md)
- [A table that is reduced and decayed in one step runs out of memory](bugs/reduced_table_with_a_decay_runs_out_of_memory.md)
- [Releasing checkpoints does not get a user back under `store_bytes`](bugs/releasing_checkpoints_does_not_get_a_user_back_under_store_bytes.md)
- [Replaced values hide behind loaded shards](bugs/replaced_values_hide_behind_loaded_shards.md)
- [A restore leaves pending gradients counted](bugs/restore_leaves_pending_gradients_counted.md)
- [A restore passed the quota and the tasks' memory](bugs/restore_passes_quota_and_task_memory.md)
- [A safetensors header takes a task past its memory](bugs/safetensors_header_takes_a_task_past_its_memory.md)
- [A save fails the steps of a dense model](bugs/save_fails_the_steps_of_a_dense_model.md)
- [A save of many small shards fails training](bugs/save_of_many_small_shards_fails_training.md)
- [Saves and reads take a full task past its memory](bugs/saves_and_reads_take_a_full_task_past_its_memory.md)
- [Lists of users escaped `record_bytes`](bugs/share_lists_escape_record_bytes.md)
- [Slices of one tensor fill an evaluation's replay](bugs/slices_of_one_tensor_fill_an_evaluations_replay.md)
- [A small weight is refused because its task must hold every replica's gradient](bugs/small_weight_is_refused_since_its_task_must_hold_every_replicas_gradient.md)
- [A step fails for memory beside its user's other workspaces](bugs/step_fails_for_memory_beside_its_users_other_workspaces.md)
- [A step of varying size stays on a task that is too small](bugs/step_of_varying_size_stays_on_a_task_that_is_too_small.md)
- [A step that has run is refused once standbys are homes](bugs/step_that_has_run_is_refused_once_standbys_are_homes.md)
- [Every second step of a dense model failed for memory](bugs/steps_that_fit_fail_for_memory_when_submitted_together.md)
- [Two steps that each fitted failed when they alternated](bugs/two_steps_that_each_fit_fail_for_memory_when_they_alternate.md)
- [A copy that nobody has opened is not counted against a quota](bugs/unopened_copy_is_not_counted_against_a_quota.md)
- [Writes of an upload took memory that nothing counted](bugs/upload_writes_escape_task_memory.md)
- [Reads that waited took any amount of a task's memory](bugs/waiting_reads_escape_task_memory.md)
- [Pinned versions took memory that nothing counted](bugs/waiting_saves_escape_task_memory.md)
- [One brief failure of the store failed a warm start](bugs/warm_start_stalls_behind_its_own_failed_range.md)
- [Warm starts at the same time took several times a task's memory](bugs/warm_starts_at_once_escape_task_memory.md)
- [One user's warm starts crowd each other out with large headers](bugs/warm_starts_crowd_each_other_out_with_large_headers.md)

## Arithmetic, gradients and the meaning of a graph

Edge values, silent casts, and nodes that belonged to another scope.

- [Adagrad wrote NaN past the guard](bugs/adagrad_writes_nan_past_the_guard.md)
- [`g.after` ran the work of a branch that was not taken](bugs/after_runs_work_of_a_branch_that_is_not_taken.md)
- ["append" refuses an array that is not trainable and has not changed](bugs/append_refuses_a_frozen_array_that_has_not_changed.md)
- [A warm start with "append" gives zeroes to an array that is not trainable](bugs/appended_frozen_array_gets_zeroes.md)
- [A bag in parts changes bits after a reshard](bugs/bag_in_parts_changes_bits_after_a_reshard.md)
- [A check failed the step from a branch that was not taken](bugs/check_in_an_untaken_branch_fails_the_step.md)
- [`clip_norm` made a step of zero when the norm overflowed](bugs/clip_norm_makes_a_zero_step_when_the_norm_overflows.md)
- [`sw.cond` applied the updates of both branches](bugs/cond_applies_the_updates_of_both_branches.md)
- [A dataset kept the `g.after` or `sw.when` block that it was first used in](bugs/dataset_keeps_the_block_that_it_was_made_in.md)
- [A double that is too large for float32 is read as infinity](bugs/double_too_large_for_float32_is_read_as_infinity.md)
- [`einsum` multiplied operands whose axes did not match](bugs/einsum_multiplies_operands_whose_axes_do_not_match.md)
- [`embedding_bag` pooled the wrong axis of a table of scalars](bugs/embedding_bag_pools_the_wrong_axis_of_a_table_of_scalars.md)
- [An evaluation draws the same numbers for every batch](bugs/evaluate_draws_the_same_numbers_for_every_batch.md)
- [A float16 update commits infinity](bugs/float16_update_commits_infinity_and_it_is_exported.md)
- [The gradient of a table that is looked up both by key and by row skips one bad id](bugs/gradient_by_key_and_by_row_skips_one_bad_id.md)
- [The gradient for a tensor inside a branch was zero](bugs/gradient_for_a_tensor_inside_a_branch_is_silently_zero.md)
- [A gradient missed a constant that a branch used first](bugs/gradient_misses_a_constant_that_a_branch_uses_first.md)
- [A gradient missed terms of a tensor that was made from constants](bugs/gradient_misses_terms_of_a_tensor_made_from_constants.md)
- [The gradient through `sw.unique` was zero](bugs/gradient_through_unique_is_silently_zero.md)
- [`SparseRows` that were made by hand trained wrongly if an id came twice](bugs/hand_made_sparse_rows_train_wrongly.md)
- [`huber` lost the gradient of small differences](bugs/huber_loses_the_gradient_of_small_differences.md)
- [A key that returns after a long absence is evicted by the very step that trains it, though idle keys remain](bugs/key_is_evicted_by_the_step_that_trains_it.md)
- [`layer_norm` gave zeroes when the variance overflowed](bugs/layer_norm_gives_zeroes_when_the_variance_overflows.md)
- [Logarithms of exact powers fell short](bugs/logarithms_of_exact_powers_fall_short.md)
- [A lookup by no ids with a long axis failed on a cluster](bugs/lookup_by_no_ids_with_a_long_axis_fails_on_a_cluster.md)
- [A loss broadcasts a varying length of 1](bugs/loss_broadcasts_a_varying_length.md)
- [Compiling a scalar whose first value was lost stopped the leader](bugs/lost_scalar_stops_the_leader.md)
- [A pattern in `moved` that matches a scalar raises `TypeError`](bugs/moved_pattern_that_matches_a_scalar_raises_typeerror.md)
- [Norms of very large values differed from PyTorch's](bugs/norms_of_large_values_differ_from_pytorchs.md)
- [The number of shards changes the bits of training](bugs/number_of_shards_changes_the_bits_of_training.md)
- [About one key in a million, such as 2861082, is admitted long after `admit_after`, even in an empty table](bugs/one_key_in_a_million_loses_its_sightings.md)
- [A custom optimizer's assignment undid another optimizer's change](bugs/optimizer_assigns_over_anothers_change.md)
- [A perfect AUC is over one](bugs/perfect_auc_is_over_one.md)
- [A step with no updates applied one through a shared constant](bugs/read_only_step_applies_an_update_through_a_shared_constant.md)
- [Recall and NDCG counted a padded label as relevant](bugs/recall_counts_padding_as_relevant.md)
- [A renamed variable made its workspace unrecoverable](bugs/renamed_variable_spoils_the_manifest.md)
- [Replicas in a loop ran although their branch was not taken](bugs/replicas_in_a_loop_ignore_their_branch.md)
- [Replicas in a loop run even if the loop never takes their branch](bugs/replicas_in_a_loop_run_in_a_branch_that_is_never_taken.md)
- [Replicas ran in the branch that was not taken](bugs/replicas_run_in_the_branch_that_is_not_taken.md)
- [A scan over no rows loses the lengths of its rows](bugs/scan_over_no_rows_loses_its_lengths.md)
- [A scatter took a boolean mask for rows 0 and 1](bugs/scatter_takes_a_boolean_mask_for_rows_zero_and_one.md)
- [The second derivative of `prod` was wrong at zeroes](bugs/second_derivative_of_a_product_is_wrong_at_zeroes.md)
- [After `grow` of a table by key with more shards than buckets, the graph of the new size is refused](bugs/small_table_by_key_is_refused_after_it_grows.md)
- [A step whose optimizer is under a false `sw.when` or `sw.cond` evicts a keyed table's trained keys](bugs/step_whose_update_is_switched_off_evicts_trained_keys.md)
- [`StreamingAUC` counted NaN as a probability of 0](bugs/streaming_auc_counts_nan_as_zero.md)
- [`StreamingAUC` was far off for rare clicks](bugs/streaming_auc_is_far_off_for_rare_clicks.md)
- [`StreamingAUC` is NaN beside many ties](bugs/streaming_auc_is_nan_beside_many_ties.md)
- [`StreamingAUC` is off for skewed scores in one bin](bugs/streaming_auc_is_off_for_skewed_scores_in_one_bin.md)
- [`StreamingAUC` is off when many examples share a score](bugs/streaming_auc_is_off_when_many_examples_share_a_score.md)
- [`StreamingAUC` is wrong where it was NaN](bugs/streaming_auc_is_wrong_where_it_was_nan.md)
- [A sum of rows took rows of the wrong shape](bugs/sum_of_rows_takes_rows_of_the_wrong_shape.md)
- [A step ran another call's updates, and used up its data](bugs/torch_a_step_runs_another_calls_updates_and_eats_its_data.md)
- [A transpose changed the bits of a NaN by placement](bugs/transpose_changes_the_bits_of_a_nan_by_placement.md)
- [Values change in silence on their way in](bugs/values_change_in_silence_on_their_way_in.md)
- [A variable that is declared again as frozen still trains](bugs/variable_declared_again_as_frozen_still_trains.md)
- [A variance and an `einsum` of booleans differed from NumPy's](bugs/variance_and_boolean_einsum_differ_from_numpy.md)
- [The weighted mean of a bag divides by its count](bugs/weighted_mean_of_a_bag_divides_by_its_count.md)

## A record was missing, or was not handed on

It was only in one leader's memory, or a copy, fork or restore left it behind.

- [`already_read` is forgotten if it is said before a warm start's compile](bugs/already_read_is_forgotten_if_said_before_a_warm_starts_compile.md)
- [A change of leader shuts out sessions that were admitted](bugs/change_of_leader_shuts_out_sessions_that_were_admitted.md)
- [A change of leader starts a rescue again](bugs/change_of_leader_starts_a_rescue_again.md)
- [A changed count of buckets gives ids other rows with no error, on the first night after an upgrade from 0.2](bugs/changed_hash_passes_at_the_first_night_after_an_upgrade.md)
- [A changed large initial array is ignored with no warning](bugs/changed_large_initial_array_is_ignored_with_no_warning.md)
- [A checkpoint forgets a raise of copies](bugs/checkpoint_forgets_a_raise_of_copies.md)
- [A checkpoint is evaluated by the live record of columns](bugs/checkpoint_is_evaluated_by_the_live_record_of_columns.md)
- [A column changes its meaning overnight unseen](bugs/column_changes_its_meaning_overnight_unseen.md)
- [A compile did not bring back a first value that it had](bugs/compile_does_not_bring_back_a_lost_first_value.md)
- [A dataset has one copy beside weights with two](bugs/dataset_has_one_copy_beside_weights_with_two.md)
- [A table that was trained with a delay cannot be forked or grown](bugs/delayed_table_cannot_be_forked_or_grown.md)
- [A drain is forgotten when the machine returns with other memory](bugs/drain_is_forgotten_when_the_machine_returns_with_other_memory.md)
- [The drop of an unsaved variable was undone with the log](bugs/drop_of_an_unsaved_variable_is_undone_with_the_log.md)
- [An election hid a workspace that was being recovered](bugs/election_hides_a_workspace_that_is_being_recovered.md)
- [An evaluation accepts a column that means something else](bugs/evaluate_accepts_a_column_that_means_something_else.md)
- [`evaluate` refuses a checkpoint from before a reshard](bugs/evaluate_refuses_a_checkpoint_from_before_a_reshard.md)
- [A followed column was read from another of the same letters](bugs/followed_column_is_read_from_its_namesake.md)
- [Following forgot the nightly files outside its first folder](bugs/following_forgets_nightly_files_outside_its_folder.md)
- [A forgotten loop leaves batches out of its callback](bugs/forgotten_loop_leaves_batches_out_of_its_callback.md)
- [A fork forgets a raise of copies](bugs/fork_forgets_a_raise_of_copies_and_loses_steps.md)
- [A full save across a change of leader needs the older history](bugs/full_save_across_a_change_of_leader_needs_the_older_history.md)
- [Large writes fail after a put-back](bugs/large_writes_fail_after_a_put_back.md)
- [A later launch forgets its store](bugs/later_launch_forgets_its_store_and_hangs.md)
- [The leader forgets a loop that is running](bugs/leader_forgets_a_loop_that_is_running.md)
- [Masters that give up a log take an empty mount point for their store](bugs/masters_that_give_up_a_log_take_an_empty_mount_for_their_store.md)
- [A mended checkpoint cannot be named until a scrub](bugs/mended_checkpoint_cannot_be_named_until_a_scrub.md)
- [Named save is confirmed without a variable](bugs/named_save_is_confirmed_without_a_variable.md)
- [Named save takes in later steps after a change of leader](bugs/named_save_takes_in_later_steps_after_a_change_of_leader.md)
- [A new key takes over an evicted key's momentum and pending gradient, if another step did the evicting](bugs/new_key_inherits_an_evicted_keys_state_and_pending_gradient.md)
- [A new variable vanished with the log](bugs/new_variable_vanishes_with_the_log.md)
- [`placement` is refused after a broken connection](bugs/placement_is_refused_after_a_broken_connection.md)
- [Releasing a name forgets a damaged first value](bugs/releasing_a_name_forgets_a_damaged_first_value.md)
- [A renamed dataset forgets its source's files](bugs/renamed_dataset_forgets_its_sources_files.md)
- [One more fault made the leader give up a repair](bugs/repair_after_backup_is_dropped.md)
- [Replacing masters cut every agent and session off](bugs/replaced_masters_orphan_every_agent.md)
- [A restored variable trains on one copy](bugs/restored_variable_trains_on_one_copy.md)
- [A second loss of the log undoes drops](bugs/second_loss_of_the_log_undoes_drops.md)
- [Second unfinished save is dropped](bugs/second_unfinished_save_is_dropped.md)
- [A small compaction of old followed files was trained on again](bugs/small_compaction_of_old_followed_files_is_trained_on_again.md)
- [Small fetches expire after a broken connection](bugs/small_fetches_expire_after_a_broken_connection.md)
- [Small fetches expire with the masters' log](bugs/small_fetches_expire_with_the_masters_log.md)
- [A warm table's stale state comes back after the advised drop](bugs/stale_state_of_a_warm_table_comes_back_after_the_advised_drop.md)
- [A plain table starts from the file of a table by key, or opens it in its workspace, and ids get others' rows](bugs/table_by_key_is_taken_for_a_plain_one.md)
- [After a night with a table by key has been undone, every later export is served with an empty table](bugs/torch_server_gives_zeroes_after_a_keyed_night_is_undone.md)
- [A warm start brought back a random padding row](bugs/torch_warm_start_brings_back_a_random_padding_row.md)
- [An unfinished save hid a drop from the recovery that undid it](bugs/unfinished_save_hides_an_undone_drop.md)
- [An unknown record of files becomes an empty one](bugs/unknown_record_of_files_becomes_an_empty_one.md)
- [`stepwise up` forgot its store and its TLS](bugs/up_forgets_its_store_and_tls.md)
- [`stepwise up` remembered a mistyped `--store`](bugs/up_remembers_a_mistyped_store.md)
- [A warm start after a quiet night trains on every file again](bugs/warm_start_after_a_quiet_night_trains_on_every_file_again.md)
- [A warm start in a used workspace has the wrong record of files](bugs/warm_start_in_a_used_workspace_has_the_wrong_record_of_files.md)
- [A warm start loses the record of files with its source](bugs/warm_start_loses_the_record_of_files_with_its_source.md)
- [Optimizer state that was warm-started had one copy](bugs/warm_started_optimizer_state_has_one_copy.md)

## Something changed between a check and its use

Late messages, and two operations at once.

- [A compile made a variable's successor again, before its session had heard of the rollback](bugs/compile_makes_a_successor_before_its_loss_is_heard.md)
- [A compile of a lookup waits for its session's steps](bugs/compile_of_a_lookup_waits_for_its_sessions_steps.md)
- [A compile overtakes its session's save](bugs/compile_overtakes_its_sessions_save.md)
- [A copy opens empty behind a slow first manifest](bugs/copy_opens_empty_behind_a_slow_first_manifest.md)
- [A deletion that is on its way lands in a backup](bugs/deletion_lands_in_a_backup.md)
- [An export calls a retired checkpoint damaged](bugs/export_calls_a_retired_checkpoint_damaged.md)
- [An export fails after a shard is reloaded](bugs/export_fails_after_a_shard_is_reloaded.md)
- [A folder that stood in for the store for a moment was believed](bugs/folder_that_stands_in_for_a_moment_is_believed.md)
- [A forwarded piece of a discarded parcel was never answered](bugs/forwarded_piece_of_a_discarded_parcel_is_never_answered.md)
- [A frozen writer put its file among the next prediction's](bugs/frozen_writer_replaces_a_file_of_the_next_prediction.md)
- [A hand-over destroys a new copy that has just been made](bugs/hand_over_destroys_a_new_copy.md)
- [`history()` could mix two timelines](bugs/history_mixes_two_timelines.md)
- [A late copy of an operator's call undoes a later one](bugs/late_copy_of_an_operators_call_undoes_a_later_one.md)
- [A late copy of `masters add` or `remove` undoes a later one](bugs/late_copy_of_masters_add_or_remove_undoes_a_later_one.md)
- [A late deletion removed a folder into which a backup was being copied](bugs/late_deletion_removes_a_backups_empty_folder.md)
- [A dead agent's late join takes the name from the live one](bugs/late_join_of_a_dead_agent_takes_the_name.md)
- [The late manifest of a killed copy outranks confirmed saves](bugs/late_manifest_of_a_killed_copy_outranks_confirmed_saves.md)
- [A manifest that landed late passed for a backup's](bugs/late_manifest_passes_for_a_backup.md)
- [A late `Open` makes a dropped workspace again](bugs/late_open_makes_a_dropped_workspace_again.md)
- [A late part outlives its dropped workspace](bugs/late_part_outlives_its_dropped_workspace.md)
- [A checkpoint that is listed cannot be exported yet](bugs/listed_checkpoint_cannot_be_exported_yet.md)
- [A look at a later step's own failure lets new steps overtake a retry](bugs/look_at_a_later_failure_lets_steps_overtake.md)
- [A move that met an election was refused](bugs/move_is_refused_after_an_election.md)
- [`move` raised a bare `KeyError`](bugs/move_raises_a_bare_key_error.md)
- [Named full save lacks a variable dropped after it](bugs/named_full_save_lacks_a_variable_dropped_after_it.md)
- [A new variable was made on a drained machine](bugs/new_variable_lands_on_a_drained_machine.md)
- [Overlapping exports mix their files](bugs/overlapping_exports_succeed_with_mixed_files.md)
- [A paused put-back erases later saves](bugs/paused_put_back_wakes_and_erases_later_saves.md)
- [A paused program took its own files for new, and read their first batches twice](bugs/paused_twin_takes_its_files_for_new.md)
- [A paused program trains on the wrong rows while its successor repeats a restart](bugs/paused_twin_trains_on_rows_of_a_replayed_restart.md)
- [Putting a busy store back onto itself failed](bugs/put_back_onto_a_busy_store_fails.md)
- [A refused call keeps the variables that it made](bugs/refused_call_keeps_the_variables_that_it_made.md)
- [A reshard fails at once under a new leader](bugs/reshard_fails_at_once_under_a_new_leader.md)
- [Save lacks a variable that its session drops afterwards](bugs/save_lacks_a_variable_that_its_session_drops_afterwards.md)
- [A save returns a checkpoint that has been retired](bugs/save_returns_a_checkpoint_that_has_been_retired.md)
- [A save takes in later steps after a short wait](bugs/save_takes_in_later_steps_after_a_short_wait.md)
- [A slow deletion takes a file from a finished export](bugs/slow_deletion_takes_a_file_from_a_finished_export.md)
- [A slow write undoes a finished put-back](bugs/slow_write_undoes_a_finished_put_back.md)
- [A stale shard is confirmed within its epoch](bugs/stale_shard_is_confirmed_within_its_epoch.md)
- [A step commits after its run has ended](bugs/step_commits_after_its_run_has_ended.md)
- [Later steps overtook one whose variant could not be compiled](bugs/step_overtakes_one_whose_variant_failed_to_compile.md)
- [Two cleanings at once fail with a bare 412](bugs/two_cleanings_at_once_fail_with_a_bare_412.md)
- [A warm start did not wait for its source's history](bugs/warm_start_does_not_wait_for_its_sources_history.md)
- [A warm start from a file that is replaced mixes two models](bugs/warm_start_from_a_replaced_file_mixes_two_models.md)
- [A warm start is confirmed into a replaced life](bugs/warm_start_is_confirmed_into_a_replaced_life.md)
- [A model whose frozen part is made first is warm-started from two different checkpoints](bugs/warm_start_with_a_frozen_table_mixes_two_checkpoints.md)
- [A write lands in a bucket that has just replaced the store](bugs/write_lands_in_a_bucket_that_has_just_been_replaced.md)
- [A write lands in the mount point of a store that has just gone](bugs/write_lands_in_the_mount_point_of_a_store_that_has_just_gone.md)

## A loop went on wrongly after a loss

`fit` can run again only its own steps, and must tell them from all others.

- [A restore left a session going by the wrong claim on its dataset](bugs/a_restore_leaves_a_session_with_the_wrong_claim.md)
- [An abandoned loop makes a later `fit` need the store](bugs/abandoned_loop_makes_a_later_fit_need_the_store.md)
- [A call with fewer `steps` takes a later call's batches](bugs/call_with_fewer_steps_takes_a_later_calls_batches.md)
- [Evaluation mixes trained and first weights after a drop](bugs/evaluation_mixes_trained_and_first_weights_after_a_drop.md)
- [A finished loop saved first values in place of what it had trained](bugs/finished_loop_saves_first_values_in_place_of_its_lost_final_save.md)
- [A finished pass raises for a later pass's lost steps](bugs/finished_pass_raises_for_a_later_passes_lost_steps.md)
- [Finished timed loop trains again and then cannot have its name](bugs/finished_timed_loop_trains_again_and_then_cannot_have_its_name.md)
- [`fit` accepts an inexact loss that undid an earlier program's write](bugs/fit_accepts_an_inexact_loss_of_an_earlier_programs_write.md)
- [`fit` begins without another run's write that was lost just before it](bugs/fit_begins_without_another_runs_write.md)
- [`sw.fit` blames the wrong rollback](bugs/fit_blames_the_wrong_rollback.md)
- [A paused program took a batch under an index that its successor had skipped](bugs/fit_counts_a_skipped_index_twice_after_a_paused_twin_wakes.md)
- [Fit drops the batches of a killed loop that nobody can resume](bugs/fit_drops_the_batches_of_a_killed_loop_that_nobody_can_resume.md)
- [Fit drops the batches of a loop that raised and exited](bugs/fit_drops_the_batches_of_a_loop_that_raised_and_exited.md)
- [`fit` ends if its iterator meets a fault](bugs/fit_ends_if_its_iterator_meets_a_fault.md)
- [`fit` reported a skipped batch as trained on, after the log was lost](bugs/fit_forgets_a_skip_after_a_lost_log.md)
- [Fit keeps a model without another program's confirmed write](bugs/fit_keeps_a_model_without_another_programs_confirmed_write.md)
- [`fit` leaves out its callback for batches whose results went with the log](bugs/fit_leaves_out_its_callback_after_a_lost_log.md)
- [`fit` trained on after losing a write between two calls of one loop](bugs/fit_loses_a_write_between_two_calls_of_one_loop.md)
- [`fit` misplaces or loses a change that follows a failure which it was not told of](bugs/fit_misplaces_a_change_after_a_failure.md)
- [`fit` put its callback's steps in the wrong place, or had them made twice](bugs/fit_misplaces_its_callbacks_steps.md)
- [`fit` missed a rollback that its callback had acknowledged](bugs/fit_misses_a_rollback_that_its_callback_acknowledged.md)
- [`fit` trains on without a step that its callback handed to another thread or session](bugs/fit_misses_a_step_that_its_callback_handed_on.md)
- [`fit` misses a write that a backup erased](bugs/fit_misses_a_write_that_a_backup_erased.md)
- [`fit` raised every night after a stop that had lost only an evaluation](bugs/fit_raises_after_a_stop_that_lost_only_an_evaluation.md)
- [`fit` raises after a rollback if its callback sets the learning rate](bugs/fit_raises_for_a_callback_that_sets_the_learning_rate.md)
- [`fit` runs its callback's steps again out of order, or against its wish](bugs/fit_repeats_its_callbacks_steps_wrongly.md)
- [`fit` repeated or lost a change that a function of the index made](bugs/fit_repeats_or_loses_a_batch_functions_change.md)
- [`fit` carried on from weights that the program had dropped or assigned](bugs/fit_resumes_on_weights_that_were_dropped_or_assigned.md)
- [`fit` carried on from weights that the program had set back](bugs/fit_resumes_on_weights_that_were_written_again.md)
- [`fit` resumes after a crash without a step that its callback was to run](bugs/fit_resumes_without_its_callbacks_step.md)
- [`fit` ran a batch at a later batch's rate](bugs/fit_runs_a_batch_at_a_later_batchs_rate.md)
- [`fit(skip_nonfinite=True)` could spin for ever](bugs/fit_skipping_spins_for_ever.md)
- [`fit` trained a dropped variable after a rollback](bugs/fit_trains_a_dropped_variable_after_a_rollback.md)
- [`fit` trains on a batch that it should have skipped, after later ones](bugs/fit_trains_on_a_bad_batch_after_later_ones.md)
- [`fit` trained on after a rollback had undone the steps before it](bugs/fit_trains_on_after_losing_the_weights_written_before_it.md)
- [`fit` trains on without a step that its callback ran](bugs/fit_trains_on_without_its_callbacks_step.md)
- [`fit` trusts masters' disks that were put back to just after an evaluation](bugs/fit_trusts_disks_that_were_put_back_to_an_evaluation.md)
- [A loop with a callback never resumes on a new log](bugs/fit_with_a_callback_never_resumes_on_a_new_log.md)
- [A later loop began where a lost evaluation had left its dataset](bugs/later_loop_begins_where_a_lost_evaluation_left_it.md)
- [A loader with more batches than its length ends `sw.fit` at a rollback](bugs/loader_with_more_batches_than_its_length_ends_fit_at_a_rollback.md)
- [A loop whose table gains state on its way cannot be resumed](bugs/loop_that_gains_row_state_cannot_be_resumed.md)
- [Marking one file as read repeats and skips rows of the others](bugs/marking_one_file_as_read_repeats_and_skips_rows_of_the_others.md)
- [`restart` raises when a program is run again after a loss](bugs/restart_raises_when_a_program_is_run_again_after_a_loss.md)
- [A resumed loop leaves out a write that its callback handed on](bugs/resumed_fit_leaves_out_a_write_that_its_callback_handed_on.md)
- [A restore in `sw.serial()` left other variables than on a cluster](bugs/serial_restore_differs_from_a_clusters.md)
- [A shorter call of a loop accepts the loss of that loop's later batches](bugs/shorter_fit_accepts_the_loss_of_later_batches.md)

## Two things had one name

A name, path or serial number was taken for an identity.

- [Acknowledging a loss of another cluster hid a session's own](bugs/acknowledging_a_loss_of_another_cluster.md)
- [Acknowledging another workspace's loss rolled a healthy one back, or hid a real loss](bugs/acknowledging_another_workspaces_loss.md)
- [A delta keeps a stale file](bugs/apply_keeps_a_stale_file_and_serves_wrong_weights.md)
- [An archived file is trained on again once its name is reused](bugs/archived_file_is_trained_on_again_once_its_name_is_reused.md)
- [The guide's check of a delta's base passes for another store's](bugs/checkpoint_ids_repeat_between_stores.md)
- [A copy of a data folder used the original's store](bugs/copied_data_folder_uses_the_originals_store.md)
- [A dropped variable starts again from a name's old checkpoint](bugs/dropped_variable_starts_again_from_a_names_old_checkpoint.md)
- [An election beside a copy rolls the others back](bugs/election_while_a_copy_is_taken_in_rolls_others_back.md)
- [The export of another model leaves the old one](bugs/export_of_another_model_leaves_the_old_one.md)
- [The first master, on an empty disk, founds a second cluster](bugs/first_master_on_an_empty_disk_founds_a_second_cluster.md)
- [`fit` resumes another run's loop if their names join to the same text](bugs/fit_resumes_another_runs_loop.md)
- [`fit` takes earlier steps for its own if their keys begin with its name](bugs/fit_takes_steps_under_its_name_for_its_own.md)
- [A followed file was trained on twice through a link](bugs/followed_file_is_trained_on_twice_through_a_link.md)
- [A followed file that differed only in its middle was skipped](bugs/followed_file_with_known_ends_is_skipped.md)
- [`grow` returns with another session's factor](bugs/grow_returns_with_another_sessions_factor.md)
- [An imported model takes another variable of the same name for its weight](bugs/imported_model_takes_a_plain_variable_for_its_weight.md)
- [A killed export blocks the next in a container](bugs/killed_export_blocks_the_next_one_in_a_container.md)
- [A launch with a new log takes any store](bugs/launch_with_a_new_log_takes_any_store.md)
- [A link to the latest day has its rows trained on twice](bugs/link_to_the_latest_day_has_its_rows_trained_on_twice.md)
- [Loss of a cluster on a copied store hides the original's](bugs/loss_of_a_cluster_on_a_copied_store_hides_the_originals.md)
- [The mark of a copy excuses a namesake's missing manifest](bugs/mark_of_a_copy_excuses_a_namesakes_missing_manifest.md)
- [Another cluster's master is added if it is in the command's list](bugs/master_of_another_cluster_is_added_if_it_is_in_the_list.md)
- [A module that is loaded again with a new layer gets the old layer's weights](bugs/module_with_a_new_layer_is_given_the_old_layers_weights.md)
- [Loading an ONNX model hides the serial workspace](bugs/onnx_load_hides_the_serial_workspace.md)
- [Two ONNX models share a namesake that starts alike](bugs/onnx_models_share_a_namesake_that_starts_alike.md)
- [Another growth passes for the one that stands, under a loss](bugs/other_growth_passes_under_a_loss.md)
- [A tied weight that is renamed leaves its old variable for servers to load](bugs/renamed_tied_weight_leaves_a_stale_twin_that_servers_load.md)
- [A renamed variable took a name that was needed](bugs/renamed_variable_takes_a_name_that_is_needed.md)
- [A repair makes the served export refuse its delta](bugs/repair_makes_the_served_export_refuse_its_delta.md)
- [An agent that had been replaced took its name back](bugs/replaced_agent_takes_its_name_back.md)
- [A replaced master's address leads clients to another cluster](bugs/replaced_masters_address_leads_clients_to_another_cluster.md)
- [The replacement of a lone master took the store from it](bugs/replacing_a_lone_master_fences_the_cluster.md)
- [A step that is run again uses the successor of a variable that was never saved](bugs/replay_uses_the_successor_of_an_unsaved_variable.md)
- [Save after a reshard has the old shards](bugs/save_after_a_reshard_has_the_old_shards.md)
- [A second agent takes a live one's name during a short cut](bugs/second_agent_takes_a_live_ones_name_during_a_short_cut.md)
- [A second agent took a machine's name in an election](bugs/second_agent_takes_the_name_in_an_election.md)
- [A tied table starts afresh when it gains an earlier name](bugs/tied_table_starts_afresh_when_it_gains_an_earlier_name.md)
- [A table that two modules share is trained apart](bugs/torch_table_shared_by_two_modules_is_untied.md)
- [Two modules in one graph share their weights](bugs/torch_two_modules_share_their_weights.md)
- [A backup of another lineage makes a running cluster discard its shards](bugs/tried_out_backup_makes_a_running_cluster_discard_its_shards.md)
- [Two optimizers overwrote each other's state](bugs/two_optimizers_overwrite_each_others_state.md)

## One job paid for another

An epoch, a queue or a failure was shared more widely than its cause.

- [One session's reconnections failed another's step](bugs/another_sessions_reconnections_fail_a_step.md)
- [One user's bad part failed a neighbour's reads](bugs/bad_upload_part_fails_neighbours_reads.md)
- [One session's cancelled or failed steps make another's slow step take several times as long](bugs/cancels_restart_another_sessions_slow_step.md)
- [Copies of other workspaces fail a long step](bugs/copies_of_other_workspaces_fail_a_long_step.md)
- [Drops of a variable that was in use restarted every step](bugs/drops_of_a_variable_in_use_restart_every_step.md)
- [Drops of its own variable wear a long step out](bugs/drops_of_its_own_variable_wear_a_long_step_out.md)
- [Drops starved a long step](bugs/drops_starve_a_long_step.md)
- [A failing dataset stopped another session's step](bugs/failing_dataset_stops_another_sessions_step.md)
- [A file that failed took its user's other warm starts with it](bugs/failing_file_fails_other_warm_starts.md)
- [A failed step that wrote nothing restarted another session's long step](bugs/failing_reader_restarts_a_long_step.md)
- [A flapping machine restarts steps that do not use it](bugs/flapping_machine_restarts_steps_that_do_not_use_it.md)
- [A growth that waits for a rescue holds up every save](bugs/growth_that_waits_for_a_rescue_holds_up_every_save.md)
- [An idle task's faults restart the steps of its neighbours](bugs/idle_task_restarts_its_neighbours_steps.md)
- [Moves between a shard's copies failed a long step](bugs/moves_between_copies_fail_a_long_step.md)
- [Neighbours push out the fetches of steps in flight](bugs/neighbours_push_out_the_fetches_of_steps_in_flight.md)
- [One move or reshard after another failed a long step](bugs/one_move_after_another_fails_a_long_step.md)
- [One request can stop each leader in turn](bugs/one_request_can_stop_each_leader_in_turn.md)
- [One workspace's hung folder fails another user's saves](bugs/one_workspaces_hung_folder_fails_another_users_saves.md)
- [One workspace's isolation held up another](bugs/one_workspaces_isolation_holds_up_another.md)
- [A panic in decoding, or beside the planner, ends one term after another](bugs/panic_in_decoding_or_beside_the_planner_ends_every_term.md)
- [Parts that are silent only in their middles can fail another workspace's recovery](bugs/parts_silent_in_their_middles_fail_another_workspace.md)
- [Raising copies fails another session's long step](bugs/raising_copies_fails_another_sessions_long_step.md)
- [A request that kills a master at once is not traced to its user](bugs/request_that_kills_a_master_at_once_is_not_traced.md)
- [A reshard fails a read of another variable](bugs/reshard_fails_a_read_of_another_variable.md)
- [A save that begins again fails the named one behind it](bugs/save_that_begins_again_fails_the_named_one_behind_it.md)
- [A session is hung up on for another's drain](bugs/session_is_hung_up_on_for_anothers_drain.md)
- [A short step crawls beside another session's run of its plan](bugs/short_step_crawls_beside_another_sessions_run_of_its_plan.md)
- [A silent data file failed each session in turn](bugs/silent_data_file_fails_each_session_in_turn.md)
- [The silent files of very many sessions failed in turn](bugs/silent_files_of_very_many_sessions_fail_in_turn.md)
- [Silent first values fail another workspace's warm start](bugs/silent_first_values_fail_another_workspaces_warm_start.md)
- [A silent part can fail a workspace that waits behind slow ones](bugs/silent_part_fails_a_workspace_behind_slow_ones.md)
- [The silent writes of one workspace fail its user's other save](bugs/silent_writes_of_one_workspace_fail_its_users_other_save.md)
- [Three workspaces' silent parts failed a fourth's recovery](bugs/three_workspaces_silent_parts_fail_a_fourth.md)
- [Two paused clients stopped all of their user's large steps](bugs/two_paused_clients_stop_all_of_a_users_jobs.md)
- [Two users' silent files held up a third user, or failed her restore](bugs/two_users_silent_files_hold_up_a_third.md)
- [A waiting evaluation stops another session's training](bugs/waiting_evaluation_stops_another_sessions_training.md)
- [Warm starts from silent files failed in turn, and blamed the store](bugs/warm_starts_from_silent_files_fail_in_turn.md)

## Shards were placed or moved badly

Several policies chose homes and copies, each without the others.

- [A shard on notice goes back to the holder that has just failed it](bugs/doomed_shard_goes_back_to_the_holder_that_failed_it.md)
- [A drain goes on copying to a machine that has notice too](bugs/drain_goes_on_copying_to_a_machine_that_has_notice_too.md)
- [A drain leaves a shard's only copy on a compute task](bugs/drain_leaves_an_only_copy_on_a_compute_task.md)
- [A drain of a rescue's destination loses steps](bugs/drain_of_a_rescues_destination_loses_steps.md)
- [A machine was called drained while it was loading a shard](bugs/drained_machine_is_given_shards.md)
- [An export takes the link from a rescue](bugs/export_takes_the_link_from_a_rescue.md)
- [A late task leaves a workspace without room](bugs/late_task_leaves_a_workspace_without_room.md)
- [Machines that had left were never forgotten](bugs/machines_that_left_are_never_forgotten.md)
- [Mending second copies takes the room that the step needs](bugs/mending_second_copies_stops_training.md)
- [A missing copy waits for a slow one](bugs/missing_copy_waits_for_a_slow_one.md)
- [A move during a rescue copies from the leaving machine](bugs/move_during_a_rescue_copies_from_the_leaving_machine.md)
- [A new variable's standby goes to a machine with notice](bugs/new_standby_goes_to_a_machine_with_notice.md)
- [A new variable took a recovered workspace's room](bugs/new_variable_takes_a_recovered_workspaces_room.md)
- [A newcomer with a slow link stops every step](bugs/newcomer_with_a_slow_link_stops_every_step.md)
- [One slow destination holds up a drain](bugs/one_slow_destination_holds_up_a_drain.md)
- [The planner panicked on a new variable that the step did not read](bugs/planner_panics_on_a_new_variable_that_the_step_does_not_read.md)
- [A rescue keeps a destination that has become slow](bugs/rescue_keeps_a_destination_that_has_become_slow.md)
- [A rescue leaves its destination with no time to start again](bugs/rescue_leaves_its_destination_with_no_time_to_start_again.md)
- [A reshard or a restore during a notice loses steps](bugs/reshard_during_a_notice_loses_steps.md)
- [Resumed copies and repairs together take a step's room](bugs/resumed_copies_and_repairs_together_take_a_steps_room.md)
- [A variable that came back without room blocked the repair of the others](bugs/returning_variable_without_room_blocks_repairs.md)
- [A variable that came back without room blocked every save](bugs/returning_variable_without_room_blocks_saves.md)
- [A saved workspace found no room after recovery](bugs/saved_workspace_finds_no_room_after_recovery.md)
- [A second copy took the room of a saved variable that was coming back](bugs/second_copy_takes_the_room_of_a_saved_variable.md)
- [A second copy took the room of a variable that had made way](bugs/second_copy_takes_the_room_of_a_variable_that_made_way.md)
- [A shard made room by moving against its constraint](bugs/shard_makes_room_against_its_constraint.md)
- [A drain rests for training until its notice ends](bugs/sigterm_drain_rests_for_training_until_its_notice_ends.md)
- [SIGTERM moves nothing to a machine that once stuttered](bugs/sigterm_loses_steps_beside_a_machine_that_has_recovered.md)
- [SIGTERM moves nothing while a third machine is cut off](bugs/sigterm_loses_steps_while_a_third_machine_is_cut_off.md)
- [One slow destination holds up a drain](bugs/slow_destination_holds_up_a_drain.md)
- [A slow standby held up every step](bugs/slow_standby_holds_up_every_step.md)
- [A slow standby's replacement is made and dropped for ever](bugs/slow_standby_is_replaced_for_ever.md)
- [A slow standby that nothing can replace holds up steps](bugs/slow_standby_with_no_replacement_holds_up_steps.md)
- [A sparse update of a 16-bit table needs its first shard](bugs/sparse_update_of_a_16_bit_table_needs_its_first_shard.md)
- [A standby that makes room is left behind and made again for ever](bugs/standby_that_makes_room_is_made_again_for_ever.md)
- [A saved variable that a rollback brings back may find no room](bugs/undone_drop_finds_no_room.md)
- [Bags in parts send their rows if the shards do not divide the table](bugs/uneven_bags_in_parts_send_their_rows.md)

## Files and services are not as specified

Real writers, libraries and file systems differ from the common case.

- [A boolean partition gets another key from another writer](bugs/boolean_partition_gets_another_key_from_another_writer.md)
- [A bucket's address is read as another place](bugs/bucket_address_is_read_as_another_place.md)
- [A bucket's address with a wildcard reads other files](bugs/bucket_address_with_a_wildcard_reads_other_files.md)
- [A bucket was taken for a local path](bugs/bucket_is_taken_for_a_local_path.md)
- [A column of only nulls is refused for its type](bugs/column_of_only_nulls_is_refused_for_its_type.md)
- [`convert` drops a line feed at the end of a block](bugs/convert_drops_a_line_feed_at_the_end_of_a_block.md)
- [`convert` keeps the word for null as an id](bugs/convert_keeps_the_null_word_as_an_id.md)
- [`convert` makes one column of a TSV file with a title](bugs/convert_makes_one_column_of_a_tsv_with_a_title.md)
- [`convert` refuses CSV as Spark writes it](bugs/convert_refuses_csv_as_spark_writes_it.md)
- [`convert` swallows rows between stray quotes beside a quoted comma](bugs/convert_swallows_rows_between_stray_quotes_beside_a_quoted_comma.md)
- [`convert` swallows the rows between two stray quotes](bugs/convert_swallows_the_rows_between_two_stray_quotes.md)
- [Crafted files killed a task](bugs/crafted_files_kill_a_task.md)
- [Curves for a bucket go to a local folder](bugs/curves_for_a_bucket_go_to_a_local_folder.md)
- [Ids that are packed as differences fail with two replicas](bugs/delta_packed_ids_fail_with_two_replicas.md)
- [A Delta partition behind a hidden log is read with its deleted rows](bugs/delta_partition_behind_a_hidden_log_is_read_with_its_deleted_rows.md)
- [DuckDB's ids of 32 bits fail the step](bugs/duckdb_ids_of_32_bits_fail_the_step.md)
- [The endpoint in an address loses to the environment's](bugs/endpoint_in_an_address_loses_to_the_environment.md)
- [`session.export` opened a private file to other users, and failed where a folder cannot be synced](bugs/export_opens_a_private_file_to_others.md)
- [An export to a folder needs hard links](bugs/export_to_a_folder_fails_without_hard_links.md)
- [An export to a full disk succeeded with a cut file](bugs/export_to_a_full_disk_succeeds_with_a_cut_file.md)
- [Exports need a lock daemon](bugs/exports_need_a_lock_daemon.md)
- [A cache of missing names hides the next fence](bugs/fenced_out_cluster_confirms_saves_behind_a_lookup_cache.md)
- [A following loop ended at an empty mark, or a file that moved before it was read](bugs/following_loop_ends_at_a_harmless_change.md)
- [ISO times from PostgreSQL and DuckDB are refused](bugs/iso_times_from_postgres_and_duckdb_are_refused.md)
- [One broken answer of a bucket fails a dataset or an export](bugs/one_broken_answer_of_a_bucket_fails_a_dataset_or_an_export.md)
- [One reset connection failed a save](bugs/one_reset_connection_fails_a_save.md)
- [An index that pandas kept as a range is read as nulls](bugs/pandas_range_index_is_read_as_nulls.md)
- [A Parquet column with an empty page was refused](bugs/parquet_list_column_with_an_empty_page_is_refused.md)
- [A partition behind a link takes its default](bugs/partition_behind_a_link_takes_its_default.md)
- [Partition ids that became floats get other keys](bugs/partition_ids_that_became_floats_get_other_keys.md)
- [A short outage of a bucket ends `fit` with `only_new`](bugs/short_bucket_outage_ends_fit_with_only_new.md)
- [Spark's files with LZ4 fail the step](bugs/spark_files_compressed_with_lz4_fail_the_step.md)
- [On Python 3.10, no module could be loaded with a real example](bugs/torch_load_fails_on_python_3_10.md)
- [Partitions of versions cannot be read as keys](bugs/version_partitions_cannot_be_read_as_keys.md)
- [Whole decimal ids fail or become other ids](bugs/whole_decimal_ids_fail_or_become_other_ids.md)
- [Write of a pandas column goes to other rows](bugs/write_of_a_pandas_column_goes_to_other_rows.md)
- [A wrong clock ended deletions from a folder, in silence](bugs/wrong_clock_ends_deletions.md)

## Processes, signals and threads

- [A call in a future's callback hung the session](bugs/call_in_a_callback_hangs_the_session.md)
- [A cancelled evaluation leaves its fork](bugs/cancelled_evaluation_leaves_its_fork.md)
- [`close()` did not wait for another thread's `step.run`](bugs/close_abandons_another_threads_step.md)
- [Ctrl-C in an evaluation waits for a silent leader](bugs/ctrl_c_in_an_evaluation_waits_for_a_silent_leader.md)
- [Ctrl-C in `grow` leaves copies that exports ship](bugs/ctrl_c_in_grow_leaves_copies_that_exports_ship.md)
- [Ctrl-C leaves an evaluation's workspace](bugs/ctrl_c_leaves_an_evaluations_workspace.md)
- [Ctrl-C lets a batch overtake the cancelled ones](bugs/ctrl_c_lets_a_batch_overtake_the_cancelled_ones.md)
- [Ctrl-C stops the cluster under a wrapped trainer that saves](bugs/ctrl_c_stops_the_cluster_under_a_wrapped_trainer_that_saves.md)
- [Ctrl-C to a launch kills its command while it saves](bugs/ctrl_c_to_a_launch_kills_its_command_while_it_saves.md)
- [The first calls of `sw.local` failed when they came from several threads](bugs/first_local_from_several_threads_raises.md)
- [A local user's first sessions raced for their credentials](bugs/first_sessions_of_a_local_user_race_for_credentials.md)
- [A forked child hung on its parent's serial session](bugs/fork_hangs_on_a_serial_session.md)
- [A forked child kept a closed session running](bugs/fork_keeps_a_closed_session_running.md)
- [A program and its forks hung when they read S3](bugs/forks_that_read_s3_hang_their_parent.md)
- [A hung credentials folder hung clients and masters](bugs/hung_credentials_folder_hangs_clients_and_masters.md)
- [A first start that was killed blocked every later one](bugs/killed_first_start_blocks_every_later_one.md)
- [A killed launcher leaves its cluster if it has forked](bugs/killed_launcher_leaves_its_cluster_if_it_has_forked.md)
- [A later launch hangs on former masters' folders](bugs/later_launch_hangs_on_the_folders_of_former_masters.md)
- [A later launch hung, or ran with one master](bugs/later_launch_hangs_or_runs_one_master.md)
- [A launch cuts short a save after SIGTERM](bugs/launch_cuts_short_a_save_after_sigterm.md)
- [A launch signals a wrapped program twice, or never](bugs/launch_signals_a_wrapped_program_twice_or_never.md)
- [A launcher ends a filter that is behind](bugs/launcher_ends_a_filter_that_is_behind.md)
- [A launcher kills the only sound copy](bugs/launcher_kills_the_only_sound_copy.md)
- [A launcher repeats a signal if its witness is slow](bugs/launcher_repeats_a_signal_if_its_witness_is_slow.md)
- [A limit on file size stops an agent with no reason](bugs/limit_on_file_size_stops_an_agent_with_no_reason.md)
- [Loops that run in threads on one finished graph end with other weights than each does alone](bugs/loops_in_threads_on_one_graph_train_to_other_weights.md)
- [Masters waited for peers that had been replaced](bugs/masters_wait_for_peers_that_were_replaced.md)
- [A refused launch deletes the logs of a running cluster](bugs/refused_launch_deletes_the_logs_of_a_running_cluster.md)
- [`save()` in a signal's handler could hang for good](bugs/save_in_a_signal_handler_deadlocks.md)
- [Ctrl-C made a serial session apply a step twice](bugs/serial_step_applies_twice_after_ctrl_c.md)
- [A signal to a launcher kills the rest of a pipeline](bugs/signal_to_a_launcher_kills_the_rest_of_a_pipeline.md)
- [SIGTERM kills a launched machine with no drain](bugs/sigterm_to_a_launched_machine_kills_it_with_no_drain.md)
- [Three slips in operating masters](bugs/three_slips_in_operating_masters.md)
- [`up` after a kill finds its address in use](bugs/up_after_a_kill_finds_its_address_in_use.md)
- [`sw.local` waited three minutes for a master that could not read its log](bugs/up_waits_for_a_master_that_cannot_read_its_log.md)
- [`concurrent.futures.wait` in a signal's handler could hang](bugs/waiting_in_a_signal_handler_hangs.md)

## A repeat was taken for a new call, or the reverse

Any request can be sent again, and any program run again.

- [A program that was run again inserted its vectors over the trained ones](bugs/rerun_inserts_over_trained_rows.md)
- [A cancel is unsure beside other work under its key](bugs/cancel_is_unsure_beside_other_work_under_its_key.md)
- [A cancelled key commits when its own session connects again](bugs/cancelled_key_commits_when_its_own_session_reconnects.md)
- [A cancelled key commits when its twin reconnects](bugs/cancelled_key_commits_when_its_twin_reconnects.md)
- [A cancelled step gets `Unavailable` while later steps commit](bugs/cancelled_step_gets_unavailable_while_later_steps_commit.md)
- [A compile that was told `Unavailable` had made its variables](bugs/compile_that_is_told_unavailable_has_made_its_variables.md)
- [A dropped variable came back after a lost connection](bugs/dropped_variable_comes_back.md)
- [The end of a run whose answer is lost cannot be settled](bugs/end_of_a_run_whose_answer_is_lost_cannot_be_settled.md)
- [An export takes its own retry for a rival](bugs/export_to_s3_takes_its_own_retry_for_a_rival.md)
- [A program of several passes made extra ones when it was run again](bugs/fit_resumed_repeats_whole_passes.md)
- [`fit` resumes, and repeats the change that made a batch](bugs/fit_resumes_and_repeats_a_batchs_change.md)
- [Full save writes nothing after a failed one](bugs/full_save_writes_nothing_after_a_failed_one.md)
- [A killed copy is refused when it is run again](bugs/killed_copy_is_refused_when_run_again.md)
- [A move whose answer is lost goes back](bugs/move_whose_answer_is_lost_goes_back.md)
- [A prediction with renamed columns kept its old files](bugs/prediction_with_renamed_columns_keeps_its_old_files.md)
- [A reopened stream is resumed by its first count](bugs/reopened_stream_is_resumed_by_its_first_count.md)
- [A repeated `masters replace` blames another cluster](bugs/repeated_masters_replace_blames_another_cluster.md)
- [Repeated named save is confirmed without its parts](bugs/repeated_named_save_is_confirmed_without_its_parts.md)
- [A restore that is repeated leaves a plain table an empty index](bugs/repeated_restore_leaves_an_empty_index.md)
- [A rerun after a crash trains a warm start on its source's files](bugs/rerun_after_a_crash_trains_a_warm_start_on_its_sources_files.md)
- [A growth that is run again raises for its loop's loss](bugs/rerun_growth_raises_for_the_loops_loss.md)
- [Rerun of ended loops retires their final saves](bugs/rerun_of_ended_loops_retires_their_final_saves.md)
- [A program that is run again raises for its own later loop](bugs/rerun_program_raises_for_its_own_later_loop.md)
- [A compile that was sent again undid its session's later drop](bugs/resent_compile_undoes_a_later_drop.md)
- [A reshard that is sent again undoes a later one](bugs/resent_reshard_undoes_a_later_one.md)
- [A share that is sent again lets a removed user back in](bugs/resent_share_lets_a_removed_user_back_in.md)
- [A step that is sent again gets the refusal of its compile](bugs/resent_step_gets_its_recompiles_refusal.md)
- [The retry of a committed step could be told "not applied"](bugs/retry_of_a_committed_step_says_not_applied.md)
- [A retry whose variant could not be compiled was told "not applied"](bugs/retry_whose_variant_fails_says_not_applied.md)
- [A step that is refused once at a new connection never runs again](bugs/step_refused_once_at_a_new_connection_never_runs_again.md)
- [The twin of a cancelled step gets `Unavailable` while later steps commit](bugs/twin_of_a_cancelled_step_gets_unavailable_while_later_steps_commit.md)
- [An unconfirmed check of a step's files lost a retry's key](bugs/unconfirmed_check_of_files_loses_a_retrys_key.md)

## Health was misjudged

A slow, full or idle link looks like a dead one, and a stuck process can look well.

- [A failing disk passed for a full one](bugs/failing_disk_passes_for_a_full_one.md)
- [A client's thin link passed for silence](bugs/clients_thin_link_passes_for_silence.md)
- [A full link makes a machine slow before the job's pace is known](bugs/full_link_is_slow_before_the_pace_is_known.md)
- [A healed cut is reported when its link is next needed](bugs/healed_cut_is_reported_when_its_link_is_next_needed.md)
- [A sound copy is left behind for a stutter that is over, shared, or only a full link](bugs/healthy_copy_is_left_behind_as_stuttering.md)
- [A machine that restarted could be taken for cut off for 45 s](bugs/held_route_keeps_a_restarted_machine_cut_off.md)
- [A task whose main thread was stuck counted as well](bugs/hung_spill_disk_hangs_steps_for_ever.md)
- [A job crawls for good behind a thin link](bugs/job_crawls_for_good_behind_a_thin_link.md)
- [A large call unseats a leader whose own link is thin](bugs/large_call_unseats_a_leader_on_a_thin_link.md)
- [A large feed on a thin link passed for silence](bugs/large_feed_on_a_thin_link_passes_for_silence.md)
- [Late answers hid a flapping machine](bugs/late_answers_hide_a_flapping_machine.md)
- [A link that was full is taken for cut once it is free](bugs/link_that_was_full_is_taken_for_cut_once_it_is_free.md)
- [A long message on a thin link passed for silence](bugs/long_message_on_a_thin_link_passes_for_silence.md)
- [A machine that heard the leader only now and then passed for well](bugs/machine_that_hears_late_passes_for_well.md)
- [A new master took the store from a cluster that was only silent](bugs/new_master_takes_the_store_from_a_silent_cluster.md)
- [Orderly restarts count as failures](bugs/orderly_restarts_count_as_failures.md)
- [A plan without the slow machines can lose more than their share](bugs/plan_without_slow_machines_can_lose_more_than_their_share.md)
- [A data folder that is mounted afresh is refused for five minutes](bugs/remounted_data_folder_is_refused_for_five_minutes.md)
- [Removing a master beside a hung disk stops the cluster](bugs/removing_a_master_beside_a_hung_disk_stops_the_cluster.md)
- [Several very slow machines are not always found within 3 s](bugs/several_stragglers_are_found_late.md)
- [A clock that slipped made a healthy link seem silent](bugs/slipped_clock_makes_a_link_seem_silent.md)
- [A slow machine kept its heavy towers](bugs/slow_machine_keeps_its_heavy_towers.md)
- [Slow steps in flight woke every backup](bugs/slow_steps_in_flight_wake_every_backup.md)
- [A store stayed refused after it was mounted again](bugs/store_stays_refused_after_a_remount.md)
- [A master whose coordinator was stuck looked healthy](bugs/stuck_master_looks_healthy.md)
- [One stuck read made a slow folder fail for ever](bugs/stuck_read_makes_a_slow_folder_fail_for_ever.md)
- [The bytes that a peer took hid its faults](bugs/taken_bytes_hid_faults.md)
- [Waits for room for a header looked like a hung folder](bugs/waits_for_header_room_look_like_a_hung_folder.md)

## Access and credentials

- [Adding a user overwrote the nodes' authority](bugs/adding_a_user_overwrites_the_nodes_authority.md)
- [Agents exited when the nodes' certificate had expired](bugs/agents_exit_when_a_certificate_has_expired.md)
- [A certificate was served by chance in its last second](bugs/certificate_is_served_by_chance_in_its_last_second.md)
- [Connecting unawares to another user's workspace only warned](bugs/connecting_unawares_to_another_users_workspace.md)
- [A copy gives a reserved name to another user, beyond his quota](bugs/copy_gives_a_reserved_name_to_another_user_beyond_his_quota.md)
- [A copy passes its owner's limits](bugs/copy_passes_its_owners_limits.md)
- [Damaged allowances let a revoked user in](bugs/damaged_allowances_let_a_revoked_user_in.md)
- [The dashboard lets a revoked user in after an old disk](bugs/dashboard_lets_a_revoked_user_in_after_an_old_disk.md)
- [The dashboard served an expired certificate](bugs/dashboard_serves_an_expired_certificate.md)
- [Errors of the store showed other users' figures](bugs/errors_of_the_store_show_others_figures.md)
- [An honest job is barred until an operator comes](bugs/honest_job_is_barred_for_good.md)
- [A launch leaves the bucket's secret readable by all](bugs/launch_leaves_the_buckets_secret_readable_by_all.md)
- [A master that started with a slow clock accepts expired certificates](bugs/master_that_started_with_a_slow_clock_accepts_expired_certificates.md)
- [One failed read skipped a renewal for good](bugs/one_failed_read_skips_a_renewal_for_good.md)
- [An operator's workspace was open to every user](bugs/operators_workspace_is_open_to_every_user.md)
- [A parcel goes to any user who names it](bugs/parcel_goes_to_any_user_who_names_it.md)
- [Whoever could read a prediction's marker could add files to it](bugs/predictions_marker_lets_its_readers_write.md)
- [A removed user's reshard went on](bugs/removed_users_reshard_goes_on.md)
- [A removed user's saves, moves and warm starts were finished](bugs/removed_users_work_is_finished.md)
- [A reused call number falsified the audit log](bugs/reused_call_number_falsifies_the_audit_log.md)
- [A revocation goes with its last record](bugs/revocation_goes_with_its_last_record.md)
- [A store under a read root shows one user another's weights](bugs/store_under_a_read_root_shows_a_user_anothers_weights.md)
- [Understated parts escaped the limit on the store](bugs/understated_parts_escape_store_limit.md)
- [A user went on reading and writing after losing access](bugs/unshared_user_goes_on_reading_and_writing.md)
- [A user could forge lines of the audit log](bugs/user_forges_audit_lines.md)
- [A workspace's name forges lines in the operator's commands](bugs/workspace_name_forges_lines_in_the_operators_commands.md)

## An earlier release

- [The `apply` of two releases do not wait for each other](bugs/applies_of_two_releases_do_not_wait_for_each_other.md)
- [Buckets that an earlier release began can harm each other](bugs/buckets_of_an_earlier_release_can_harm_each_other.md)
- [Exports changed, and kept their format's number](bugs/changed_exports_keep_their_format_number.md)
- [A changed remainder passes on the first night after an upgrade](bugs/changed_remainder_passes_at_the_first_night_after_an_upgrade.md)
- [A copy opens empty beside masters of an earlier release](bugs/copy_opens_empty_beside_masters_of_an_earlier_release.md)
- [An earlier release's put-back of a copy costs the log](bugs/earlier_put_back_of_a_copy_costs_the_log.md)
- [An evaluation refuses the last release's checkpoint of an ONNX model](bugs/evaluation_refuses_the_last_releases_checkpoint_of_an_onnx_model.md)
- [Files are trained on twice across the upgrade of the record](bugs/files_are_trained_twice_across_the_upgrade_of_the_record.md)
- [Files read under 0.2 are trained on again after the upgrade](bugs/files_read_under_0_2_are_trained_again_after_the_upgrade.md)
- [A manifest that 0.2 left behind passed for a backup's](bugs/leftover_manifest_of_an_earlier_release_passes_for_a_backup.md)
- [A moving average of an ONNX model is refused after the upgrade](bugs/moving_average_of_an_onnx_model_is_refused_after_the_upgrade.md)
- [A new copy makes released masters give up their log](bugs/new_copy_makes_released_masters_give_up_their_log.md)
- [A new hashed feature raises `KeyError` beside an unread dataset](bugs/new_hashed_feature_raises_keyerror_beside_an_unread_dataset.md)
- [An inspection mistook which manifest was the newest that 0.2 wrote](bugs/newest_manifest_of_an_earlier_release_is_mistaken.md)
- [A record that was begun after 0.2 passes for whole](bugs/record_begun_after_0_2_passes_for_whole.md)
- [What a build between 0.2 and this release wrote was unreadable](bugs/store_of_an_unreleased_build_is_unreadable.md)
- [The random padding row of a table from 0.2 was still read, or exported](bugs/torch_old_padding_row_is_read_or_exported.md)
- [A warm start from a table of 0.2 brings back a padding row that has decayed](bugs/torch_warm_start_brings_back_a_decayed_padding_row.md)
- [The upgrade from 0.2 needs a header that nothing names](bugs/upgrade_needs_if_match_which_no_guide_asks_for.md)
- [The notes on upgrading did not say that most loops of 0.2 cannot be resumed](bugs/upgrade_notes_omit_that_most_loops_cannot_resume.md)
- [An upgraded agent refuses a step that ran, until the masters follow](bugs/upgraded_agent_refuses_a_step_that_ran_until_the_masters_follow.md)
- [An upgraded table by key needs the source of its warm start again](bugs/upgraded_table_by_key_needs_its_retired_source.md)
- [A vacant slot keeps the log's version down](bugs/vacant_slot_keeps_the_logs_version_down.md)

## A cost grew with the workspace, and not with the work

- [The client reads the whole dataset](bugs/client_reads_the_whole_dataset.md)
- [Counting lost steps took time in the square of the losses](bugs/counting_lost_steps_is_quadratic.md)
- [A drain of many small shards outlasts its notice](bugs/drain_of_many_shards_outlasts_its_notice.md)
- [Each restore lists every earlier loss](bugs/each_restore_lists_every_earlier_loss.md)
- [Every night starts later than the last](bugs/every_night_starts_later_than_the_last.md)
- [Idle workspaces take all of the leader](bugs/idle_workspaces_take_all_of_the_leader.md)
- [A large warm-started table could not be saved](bugs/large_warm_started_table_cannot_be_saved.md)
- [A long history left the cluster without a leader](bugs/long_history_leaves_no_leader.md)
- [Recovery from a lost log waits for every history](bugs/lost_log_waits_for_every_history.md)
- [The loss of a machine among thousands of variables left no leader](bugs/many_variables_leave_no_leader_after_a_loss.md)
- [One graph froze the masters](bugs/one_graph_freezes_the_masters.md)
- [One lost part of a large checkpoint stopped all saves](bugs/one_lost_part_of_a_large_checkpoint_stops_all_saves.md)
- [A table's pending gradients cross the link again and again, and miss a notice](bugs/pending_gradients_cross_again_and_miss_a_notice.md)
- [A saved workspace was too large to recover](bugs/saved_workspace_is_too_large_to_recover.md)
- [The background scrub stopped the leader every hour](bugs/scrub_stops_the_leader_every_hour.md)
- [Sixty sharded models wedge the leader](bugs/sixty_sharded_models_wedge_the_leader.md)
- [Small saves crawl on a slow store](bugs/small_saves_crawl_on_a_slow_store.md)

## An error, status or alert misled

- [The alerts stayed quiet while work was lost](bugs/alerts_stay_quiet_while_work_is_lost.md)
- [The audit log has no outcome for a change whose client has gone](bugs/audit_log_has_no_outcome_if_the_client_has_gone.md)
- [`grow` says "not applied" after growing the table](bugs/grow_says_not_applied_after_growing_the_table.md)
- [`StepsLost` listed steps that stood](bugs/loss_lists_steps_that_stand.md)
- [A checkpoint that went with the store is listed like any other](bugs/lost_checkpoint_is_listed_as_sound.md)
- [A master that could not vote looked healthy](bugs/master_that_cannot_vote_looks_healthy.md)
- [`stepwise masters` does not say whom a resumed master waits for](bugs/masters_command_does_not_say_whom_a_resumed_master_waits_for.md)
- [A move blames a lack of room for an outage](bugs/move_blames_room_for_an_outage.md)
- [A move blames room while a save is written](bugs/move_blames_room_while_a_save_is_written.md)
- [The ready file appears too soon](bugs/ready_file_appears_before_the_agent_has_joined.md)
- [A save that faults had worn out blamed the store](bugs/save_that_faults_wore_out_blames_the_store.md)
- [`StepwiseStalled` misses a total stall](bugs/stalled_alert_misses_a_total_stall.md)
- [The status counted copies that were gone](bugs/status_counts_copies_that_are_gone.md)
- [A trace blamed a late owner that nobody had waited for](bugs/trace_blames_a_laggard_that_is_an_owner.md)

## A test was wrong

- [The simulator's clients mended what the cluster had not](bugs/backups_family_hides_a_lost_save.md)
- [A scorer of `bench online` dies in its compile](bugs/scorer_of_a_benchmark_dies_in_its_compile.md)
- [The scenario `notices` waits for a layout that never comes](bugs/notices_scenario_waits_for_a_layout_that_never_comes.md)
- [A put-back that is paused before it has read anything](bugs/put_back_that_is_paused_before_it_begins.md)
- [The simulator removed a part that a later write had made](bugs/simulator_removes_a_later_write.md)
- [A test of a distribution's check fails after a test that compiles](bugs/test_of_a_bad_argument_depends_on_earlier_tests.md)
