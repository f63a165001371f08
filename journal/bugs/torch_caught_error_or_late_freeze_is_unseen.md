# A caught error or a late freeze changed a module's training in silence

**How it showed.** With an example on the meta device, a module whose `try` read a tensor's values was translated as its `except`. One that used a
parameter and then froze it had that parameter trained, which PyTorch does not do.

**Cause.** Neither leaves a mark in the exported program, and nothing is compared without values.

**Fix.** Both are noted as the module is traced. The late freeze is refused. So is the caught error, unless the comparison with PyTorch can judge it.

**Test.** `test_a_parameter_that_is_frozen_after_its_use_is_refused`, in `tests/with_torch/test_buffers_and_weights.py`, and
`test_a_caught_error_is_left_to_the_comparison_if_there_are_values`, in `tests/with_torch/test_questions.py`.

**Cost.** At first a module that read values in a `try` only to log them was refused too. [That is mended](torch_logging_of_values_is_refused.md).
