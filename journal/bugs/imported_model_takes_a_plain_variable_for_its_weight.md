# An imported model takes another variable of the same name for its weight

**Found by** the test pass on the fixes of the clients, as a lead.

**How it showed.** A variable `w` was declared, or an ONNX model loaded, before a module with a weight `w`. The module computed with that one's values, with only a warning.

**Cause.** Each importer checked names only against models of its own kind.

**Fix.** Both refuse a name that anything else in the graph has.

**Test.** `tests/torch_programs/test_namesakes.py` and `tests/onnx_models/test_onnx_corners.py`.
