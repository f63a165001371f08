# Loading a module left its parameters frozen

**How it showed.** A forward pass called `requires_grad_(False)` on a layer. After `sw.torch.load` with real values, the user's own module had that layer frozen.

**Cause.** The comparison with PyTorch runs the module itself, and put back its weights' values but not their flags.

**Fix.** It puts back the flags too.

**Test.** `test_a_parameter_that_the_forward_pass_freezes_is_left_unfrozen`, in `tests/with_torch/test_comparison_at_load.py`.
