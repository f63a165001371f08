# A fallback after a module's own failed check was dropped

**How it showed.** After a warm-up, a forward pass raised `ValueError` if `h.max().item()` was large, caught that itself, and then used `h.tanh()`. It was
accepted, and no step took the fallback. The same held for a check that is made only if `torch.compiler.is_compiling()` is false, even with a real example,
for one of `torch.distributions` or `torch._check`, and for an `if` that may return before it raises.

**Cause.** An `assert`, or an `if` that ends by raising, was taken to pass, so the handler was never traced.

**Fix.** That is assumed only if no frame of the module's is in a `try` or in a `with` that may suppress errors, and the `if` has no other way out. Any other
check is made to fail in a trace of its own, in which the error must leave the module or the result must be the same. Checks after the first failure share one answer.
A check that the first call makes still fails the step.

**Test.** `test_a_later_call_that_catches_its_own_failed_check_is_refused`, `test_so_is_what_no_comparison_would_show_and_is_left_out_when_compiled` and
`test_a_failed_check_may_be_caught_to_be_logged_or_explained`, in `tests/with_torch/test_questions.py`.

**Cost.** Up to two more traces for each such check, and a refusal beyond 128. A module that asks questions is now traced for each answer even if it has real values.
A handler that counts failures in an attribute after a warm-up is refused, as is any other state that follows from a tensor's values.
