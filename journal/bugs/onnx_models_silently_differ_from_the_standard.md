# Five kinds of ONNX model differ from the standard in silence

**Found by** the independent test pass on clients, at `dd8ab6c7`.

**How it showed.** The first three gave other values than onnxruntime. Twenty rounds of a `Scan` had one mask, and a padding row was trained.

**Cause.** The tracer knows a function by its domain and name, without its `overload`. `squeeze` removes, and `slice_` clamps to, only fixed lengths. `dropout` has no key for the round. `padding_of` goes by the name of the node's own input.

**Fix.** Functions go by their overloads too, a slice is clamped to a length that varies, and each enclosing loop's round is a key of `Dropout`. A padding row goes by the table itself, and is refused if no `Gather` picks that table's rows. A `Squeeze` with no axes fails a step in which a length that varies is 1, unless the file declares that the axis stays, as PyTorch's exporter does. Without that exception a replica with one row would fail.

**Cost.** Steps with those nodes are other work than before.

**Test.** `tests/onnx_models/test_onnx_corners.py`.
