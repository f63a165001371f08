# A server loads an old variable of a buffer that training took for a constant

**Found by** the last test pass on clients, at `f19ea620`.

**How it showed.** A buffer was made not persistent, and the server had its first night's value. `dd8ab6c7` did not have it.

**Cause.** [`load_weights` loads such buffers](torch_server_forgets_a_trained_buffer_that_is_not_persistent.md), and cannot tell whether training used the variable.

**Fix.** A training step is refused if the workspace, or its warm start, has such a variable with another value than the constant.
We did not export `NAME/has_changed` instead: a delta would no longer fit an earlier base, and the flag is false for a buffer that `init=` names.

**Cost.** One `drop`, or a name in `new=`.

**Test.** `tests/torch_programs/test_stale_buffers.py`.
