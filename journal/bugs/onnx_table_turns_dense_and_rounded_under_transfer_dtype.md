# An ONNX table is rounded and trained densely under `transfer_dtype`

**Still open.** (wrong answer) Under `transfer_dtype="bfloat16"` an ONNX model's embedding table is read whole and rounded, and its optimizer updates every row. Leave `transfer_dtype` out, or use `sw.torch.load`.

**Found by** the independent test pass on clients, at `dd8ab6c7`. No fix has been tried.

**How it showed.** A row of 1.001 was read as 1, and a step of AdamW on two ids changed all 1,000 rows.

**Cause.** `as_tensor` in `onnx/_values.py` calls `sw.asarray`, which there gives the rounded whole variable. The rule for `Gather` then no longer sees a variable.

**Test.** Those marked with this name in `tests/open_bugs/test_clients.py`.
