# A weight outside the `state_dict` was a constant

**How it showed.** Evaluation used the first value of a running mean that was not persistent. A parameter of which a hook saved a
copy was never trained.

**Cause.** Any weight with no key in the `state_dict` was folded, unless that very program changed it.

**Fix.** A parameter is never folded. A buffer is folded only if no program changes it, and training mode is traced at load to
find out. A later call that changes a folded buffer is refused, and so is a `state_dict` that would lack a trained parameter.
Folding no buffer was rejected, because a warm start from a file of weights would then ask for tensors that the file lacks.

**Test.** `test_a_weight_outside_the_state_dict_is_a_variable`,
`test_a_module_that_is_loaded_to_evaluate_reads_the_buffer_that_training_changes` and
`test_a_state_dict_that_would_lack_what_was_trained_is_refused`, in `tests/with_torch/test_buffers_and_weights.py`.
