# A buffer that is not persistent can be a constant in another graph

**How it showed.** A module changed such a buffer only when it was given a flag that the example lacked. A second graph over the same workspace, which
never passed the flag, read the buffer's first value.

**Cause.** A buffer outside the `state_dict` is taken for a constant unless one of the calls that this model has traced changes it.

**Still open.** No fix has been built. Making all such buffers variables would keep a table of positions from following the code, and would fail a
warm start from a checkpoint that lacks them. A fix could refuse a step whose workspace has a variable of the constant's name.

**Test.** `test_another_graph_reads_the_buffer_that_only_other_arguments_change`, in `tests/with_torch/test_idioms.py`.
