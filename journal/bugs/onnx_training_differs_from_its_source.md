# Four kinds of ONNX model train otherwise than their source

**Still open.** (wrong answer) In ONNX models, a subgraph's own weights are not trained, two models share their dropout masks, ties in an `EmbeddingBag` with `mode="max"` share a gradient, and `norm(p=3)` of zeroes has a gradient of NaN. Train a PyTorch model through `sw.torch.load`.

**Found by** the independent test pass on clients, at `dd8ab6c7`. No fix has been tried.

**How it showed.** The first two showed in models of a few nodes, and the last two against PyTorch's gradients. The norm has no test yet.

**Cause.** `initializers` reads only the top graph. Each model numbers its draws from 0. `pool_bags` uses `segment_max`, which shares ties. `_ties.py` guards `Sqrt`, and not the root that the exporter writes as `Pow`.

**Test.** Those marked with this name in `tests/open_bugs/test_clients.py`.
