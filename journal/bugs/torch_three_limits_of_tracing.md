# Three known issues of PyTorch modules had been restated as limits

**Still open.** (other) A TorchScript part that reads a list is refused, a Python loop over a varying axis fails a step of another length, and a load from the meta device advances PyTorch's global generator. Use the Python module, give the axis a fixed length, and seed again after loading.

**Found** by the review of the project's records. No fix was tried. The first two are refusals of what a trace cannot be shown to cover. The third is what makes a seeded load repeatable and two loads differ.

**Test.** The last three in `tests/with_torch/test_open_bugs.py`.
