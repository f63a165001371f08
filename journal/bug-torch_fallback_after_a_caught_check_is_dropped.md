# A fallback after a module's own failed check is dropped

**How it showed.** After a warm-up, a forward pass raised `ValueError` if `h.max().item()` was large, caught that itself, and then used `h.tanh()`. It was
accepted, and no step takes the fallback. The same holds for a check that is made only if `torch.compiler.is_compiling()` is false.

**Cause.** An `assert`, or an `if` that only raises, is taken to pass, so the handler is never traced.

**Still open.** A fix must find out whether any caller catches the error. Choose with `torch.where` instead.

**Test.** `test_a_later_call_that_catches_its_own_failed_check_is_refused`, in `tests/with_torch/test_questions.py`.
