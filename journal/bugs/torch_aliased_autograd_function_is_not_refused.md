# An alias of `Function.apply` lost its backward pass

**How it showed.** A module that called `reverse = Reverse.apply` trained with the gradient of the forward pass. A hook after
accumulation was dropped too.

**Cause.** Tracing patched `Function.apply`, and an alias that was made earlier goes straight to PyTorch's native code.

**Fix.** Tracing watches `forward` on every subclass instead, and on any that is defined meanwhile. The third kind of hook is
refused like the others.

**Test.** `test_an_alias_of_a_functions_apply_is_refused_where_it_has_a_gradient` and `test_a_hook_after_accumulation_is_refused`,
in `tests/with_torch/test_stopped_gradients.py`.
