# An ONNX table is rounded and trained densely under `transfer_dtype`

**Found by** the independent test pass on clients, at `dd8ab6c7`.

**How it showed.** A row of 1.001 was read as 1, and a step of AdamW on two ids changed all 1,000 rows.

**Cause.** `as_tensor` in `onnx/_values.py` calls `sw.asarray`, which there gives the rounded whole variable. The rule for `Gather` then no longer sees a variable.

**Fix.** `as_tensor` leaves a variable as it is. Operations that read it whole still round it.

**Cost.** None.

**Test.** `tests/onnx_models/test_onnx_corners.py`.
