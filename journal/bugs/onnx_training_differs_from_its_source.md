# Four kinds of ONNX model train otherwise than their source

**Found by** the independent test pass on clients, at `dd8ab6c7`.

**How it showed.** The first two showed in models of a few nodes, and the last two against PyTorch's gradients.

**Cause.** `initializers` reads only the top graph. Each model numbers its draws from 0. `pool_bags` uses `segment_max`, which shares ties. `_ties.py` guards `Sqrt`, and not the root that the exporter writes as `Pow`.

**Fix.** A subgraph's weights are moved to the top graph. Calls are numbered across a graph's models. A bag's maximum is the one that `sw.torch.load` uses. A root in a norm has the gradient 0 at 0.

**Cost.** A subgraph's weights are new variables. A second model drops other elements than it did.

**Test.** `tests/onnx_models/test_onnx_corners.py`, and for the norm `test_zeroes_large_numbers_and_blind_queries_are_as_in_pytorch` in `tests/with_torch/test_onnx_exports.py`.
