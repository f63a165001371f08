# A moving average of an ONNX model is refused after the upgrade

**Found by** the test pass on the last fixes.

**Cause.** [Our fix](write_to_an_onnx_constant_is_lost_on_the_next_night.md) compared an earlier release's variable with the constant exactly, and averaging had changed its last bits.

**Fix.** They may differ by one part in ten thousand.

**Test.** `test_an_earlier_releases_variable_must_agree` in `tests/onnx_models/test_constants.py`.
