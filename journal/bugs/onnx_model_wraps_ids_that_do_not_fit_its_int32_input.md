# An ONNX model wraps ids that do not fit its int32 input

**Found by** the independent test pass on leads, at `dd8ab6c7`.

**How it showed.** The id 2**32 + 3 got row 3.

**Cause.** `_conformed` narrowed without a check.

**Fix.** The step fails unless the narrowed value equals the original.

**Cost.** A comparison for each narrowed element. Such steps are other work than before.

**Test.** In `tests/graph/test_exact_arithmetic.py`, `test_an_onnx_model_refuses_an_id_that_does_not_fit_its_input`.
