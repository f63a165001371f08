# Loading an ONNX model hides the serial workspace

**Found by** a test of the fix for trained scalars.

**How it showed.** A warm start from the default serial workspace found no such workspace after `sw.onnx.load`.

**Cause.** The newest serial session of a name stands for it, and the loader's scratch session had the default name. So had those of `sw.metrics.auc` and the ONNX backend.

**Fix.** Each has a name of its own.

**Test.** The warm start in `test_a_scalar_that_another_load_has_trained_is_not_taken_from_the_file`, in `tests/onnx_models/test_onnx_corners.py`.
