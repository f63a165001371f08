# Gradients stopped in other places than PyTorch's

**How it showed.** `no_grad` inside `autocast`, `inference_mode`, a slice assigned under `no_grad` and `requires_grad_(False)` let
gradients through. A write through `.data` got a gradient of its own.
A conversion to no effect under `no_grad`, such as `h.float()`, stopped the gradient of every later use of `h`.

**Cause.** The stops were inferred from the top level of the exported graph, which leaves out some blocks and has others in
subgraphs.

**Fix.** Each call that is made without gradients, or on a tensor that was frozen, is now traced on detached aliases. The pass
over the graph enters blocks and follows aliases, and refuses a hidden write to a tensor whose gradient is used afterwards. [The
comparison at load](torch_translation_is_not_compared.md) lies under that.

**Test.** `test_gradients_stop_where_they_do_in_pytorch` and `test_a_write_behind_autograds_back_is_refused`, in
`tests/with_torch/test_stopped_gradients.py`.
