# Two ONNX models share a namesake that starts alike

**Found by** the test pass on the last fixes of the clients, at `9d5a3fc6`.

**How it showed.** Training one model changed another's results, through a bias of zeroes.

**Cause.** Our refusal of namesakes spared equal values.

**Fix.** A second model is also refused if all that it would share is filled with one number, and is trainable. To refuse all sharing would break two towers that were exported from one module with one table.

**Test.** `tests/onnx_models/test_onnx_corners.py`.
