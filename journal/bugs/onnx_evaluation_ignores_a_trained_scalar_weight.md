# An ONNX model that is loaded again ignores a trained scalar

**Still open.** (wrong answer) An ONNX model that is loaded with `trainable=False`, or a list that leaves a scalar weight out, uses the file's value of that scalar beside the workspace's trained matrices, and exports without it. Load it with the `trainable` that it was trained with.

**Found by** the independent test pass on clients, at `dd8ab6c7`. No fix has been tried.

**How it showed.** A model with a scalar bias trained to a loss of 8e-14. Loaded again as frozen on the same workspace, it had a loss of 12.2.

**Cause.** In `onnx/_model.py` a scalar is a variable only if this load trains it, and is otherwise a constant.

**Test.** Those marked with this name in `tests/open_bugs/test_clients.py`.
