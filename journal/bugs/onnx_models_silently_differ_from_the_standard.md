# Five kinds of ONNX model differ from the standard in silence

**Still open.** (wrong answer) ONNX models are computed wrongly if they have overloaded local functions, a `Squeeze` with no axes on a dynamic length of 1, a backward `Slice` from before a dynamic axis, `Dropout` in a loop, or `padding_idx=` for a `Gather` in a function. Inline the functions, name the axes, and keep slices in range and `Dropout` outside loops.

**Found by** the independent test pass on clients, at `dd8ab6c7`. No fix has been tried.

**How it showed.** The first three gave other values than onnxruntime. Twenty rounds of a `Scan` had one mask, and a padding row was trained.

**Cause.** The tracer knows a function by its domain and name, without its `overload`. `squeeze` removes, and `slice_` clamps to, only fixed lengths. `dropout` has no key for the round. `padding_of` goes by the name of the node's own input.

**Test.** Those marked with this name in `tests/open_bugs/test_clients.py`.
