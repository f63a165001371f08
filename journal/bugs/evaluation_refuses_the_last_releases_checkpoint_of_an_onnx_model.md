# An evaluation refuses the last release's checkpoint of an ONNX model

**Found by** the test pass on the last fixes of the clients.

**Cause.** [Our fix](onnx_model_keeps_the_constants_of_its_first_night.md). That checkpoint lacks the constant's new name.

**Fix.** A variable that never comes from a checkpoint need not be in one.

**Test.** `tests/onnx_models/test_constants.py`.
