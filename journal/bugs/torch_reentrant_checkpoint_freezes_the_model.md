# A reentrant checkpoint froze the model

**How it showed.** With `use_reentrant=True`, nothing before, in or after the checkpointed block was trained.

**Cause.** `CheckpointFunction.forward` runs under `no_grad`, and the exporter took that to last for the rest of the pass.

**Fix.** While tracing, it simply calls its function. PyTorch's other `Function`s are refused like a user's, apart from those of
registered operations.

**Test.** `test_a_reentrant_checkpoint_trains`, in `tests/with_torch/test_stopped_gradients.py`.
