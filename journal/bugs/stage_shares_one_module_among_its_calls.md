# A stage's calls shared one module, and what they left in it

**How it showed.** With two replicas on a task, a checkpointed layer was run again with the other's mask. Writes through `.data`, changes in the backward pass, patches and an outer `autocast` were lost, and an unused head was decayed.

**Cause.** Only the weights were set for each call, and only PyTorch's own versions were checked.

**Fix.** [Each call begins from the module as it was sent](../stages.md#what-a-module-keeps), and what would not reach the next step is refused.

**Test.** `tests/with_torch/test_stage_state.py`.
