# An ONNX model keeps the constants of its first night

**Found by** the last test pass on clients, at `f19ea620`.

**How it showed.** A literal mask was changed and exported again, and a warm start went on with the old one.

**Cause.** Every float initializer with an axis became a variable under its own name, also those that the exporter marked as no part of the module's state.

**Fix.** Such a variable has a digest of its value in its name, and never starts warm. It stays a variable, since it may be too large for a step to carry.

**Cost.** A loop with such a model cannot be resumed across the upgrade. Each changed constant leaves its old variable in the workspace.

**Test.** `test_a_modules_constants_are_always_those_of_the_file` in `tests/onnx_models/test_onnx_corners.py`.
