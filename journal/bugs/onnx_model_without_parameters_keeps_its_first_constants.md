# An ONNX model with no parameters keeps its first constants

**Found by** the test pass on the last fixes of the clients.

**Cause.** [Our fix](onnx_model_keeps_the_constants_of_its_first_night.md). With no parameter marked, every float was taken for one.

**Fix.** What the notes show to be a constant never is.

**Test.** `tests/onnx_models/test_onnx_corners.py`.
