# An ONNX model that is loaded again ignores a trained scalar

**Found by** the independent test pass on clients, at `dd8ab6c7`.

**How it showed.** A model with a scalar bias trained to a loss of 8e-14. Loaded again as frozen on the same workspace, it had a loss of 12.2.

**Cause.** In `onnx/_model.py` a scalar is a variable only if this load trains it, and is otherwise a constant.

**Fix.** A scalar that the exporter marks as a parameter is always a variable. In a file with no marks, a step or an export is refused if its workspace or its warm start has a variable for a scalar that this load takes from the file. To make every scalar a variable would put constants in exports, and ignore a new file's epsilon.

**Cost.** A compile of a model with scalar initializers lists the workspace's variables.

**Test.** `tests/onnx_models/test_onnx_corners.py`.
