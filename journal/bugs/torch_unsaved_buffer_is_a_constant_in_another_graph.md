# A buffer that is not persistent can be a constant in another graph

**How it showed.** A module changed such a buffer only when it was given a flag that the example lacked. A second graph over the same workspace, which
never passed the flag, read the buffer's first value.

**Cause.** A buffer outside the `state_dict` is taken for a constant unless one of the calls that this model has traced changes it.

**Fix.** Each such buffer has a scalar variable, `NAME/has_changed`, which a step sets when it changes the buffer. A step that takes the buffer for a
constant fails once that is set, whichever graph was compiled first, and says to make the buffer persistent or to name it in `init=`. The user's own update
of such a constant's variable, which had no effect either, is refused, unless it assigns the value that is there already. Making all these buffers variables was rejected: a table of positions would no
longer follow the code, and a warm start would fail from a checkpoint that lacks it.

**Test.** `test_another_graph_never_reads_the_first_value_of_a_buffer_that_only_other_arguments_change` and
`test_a_write_to_a_buffer_that_is_taken_for_a_constant_is_refused`, in `tests/with_torch/test_buffers_and_weights.py`.

**Cost.** One more scalar variable, which each step reads once, for each such buffer that is used.
