# A last batch of one row gives another loss and other weights than PyTorch's, with no error, through a bare `squeeze()`

**Found** at `dd8ab6c7`, by the independent test pass on known bugs and review.

**How it showed.** A step on one row committed other values than PyTorch's, behind a large mask or a large offset.

**Cause.** Large gates on weights got no noise, and the traces were compared to one part in 10,000.

**Fix.** Such a gate gets one row of noise, which is broadcast. Both traces run in float64, and are compared to one part in 10^9, which is finer than float32. That closes both gaps that were known. It is still a comparison on samples, and no proof.

**Test.** `test_no_large_gate_or_offset_hides_what_one_row_changes` in `tests/with_torch/test_stand_ins.py`. It needs PyTorch's tracer.

**Cost.** That comparison takes more memory, since its values are twice as wide.
