# A write to an ONNX model's constant is lost on the next night

**Found by** the test pass on the last fixes of the clients.

**Cause.** [Our fix](onnx_model_keeps_the_constants_of_its_first_night.md). A constant could be written, and no warm start took it. An earlier release's variable was passed over too.

**Fix.** A write or an update that changes it is refused. So is a step, if an earlier release's variable in the workspace or the warm start has another value.

**Test.** `tests/onnx_models/test_constants.py`.
