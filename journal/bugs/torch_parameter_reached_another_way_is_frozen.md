# A parameter in a list or a closure became a constant

**How it showed.** A parameter that the forward pass reached through a plain container got no gradient from that use. Two
parameters that shared memory came apart.

**Cause.** The exporter swaps only the registered references to a weight, and lifts any other as a constant.

**Fix.** `Idioms` swaps the weight for its traced tensor in every call. A weight that changes, and has elements in common with
another tensor, is refused.

**Test.** `test_a_weight_may_be_reached_through_a_list_a_dict_or_a_closure` and
`test_weights_that_share_memory_are_refused_unless_they_are_apart_in_it`, in `tests/with_torch/test_buffers_and_weights.py`.
