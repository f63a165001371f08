# `sw.init.warm(new=...)` is ignored in silence for a prefixed PyTorch model's variables, and for optimizer state

**Found** at `dd8ab6c7`, by the independent test pass on the client.

**How it showed.** Weights and state that `new=` named came from the checkpoint.

**Cause.** Names were matched without their prefix, and never for state.

**Fix.** `new` and `moved` match all of a weight's names, `new` applies to state, and a training step warns if a pattern matches nothing. A refusal was tried, and stopped programs that declare a head later.

**Test.** `test_new_may_name_state_and_must_name_something` in `tests/cluster/test_table_kinds.py`, and `test_new_takes_names_with_their_prefix` in `tests/with_torch/test_generated_servers.py`.
