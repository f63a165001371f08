# PyTorch's ONNX exports differ from it at masked rows and large numbers

**Found by** the test pass on clients, at `dd8ab6c7`.

**How it showed.** A query that could look nowhere gave the mean of the values, or NaN, where PyTorch gives zeroes. `logaddexp` overflowed. `ReduceMax` failed on an empty axis whose length varies.

**Cause.** The exporter masks by the least float, and writes `log(exp(a) + exp(b))`. The standard's `Attention` replaces NaN only after its softmax, which spoils the gradient. The reductions knew only of fixed lengths of 0.

**Fix.** The exporter's notes identify both calls, which are computed as in PyTorch, so other runtimes differ there. The softmax within `Attention` is guarded. An empty axis gets a neutral element.

**Cost.** Masked attention makes two more passes over its scores, and an extreme over a varying axis copies its operand.

**Test.** `test_zeroes_large_numbers_and_blind_queries_are_as_in_pytorch` in `tests/with_torch/test_onnx_exports.py`, and `tests/onnx_models/test_onnx_corners.py`.
