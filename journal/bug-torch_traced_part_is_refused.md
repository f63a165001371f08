# A part from `torch.jit.trace` is refused

**How it showed.** A module with a layer from `torch.jit.trace` was refused, with a `TypeError` about `OrderedDictWrapper`. Release 0.2 loaded it, and trained simple ones correctly. Others it trained
to wrong weights if they had run a few times before.

**Cause.** The search for assignments to buffers took each part to keep them in a dict. Mending only that was not enough. Such a part keeps its mode, attributes and constants outside Python, where
nothing put them back. And TorchScript first profiles a method, which fixes its lengths, and then runs an optimized plan, which hides its gradients from the exporter.

**Fix.** Its plans are dropped around each trace and comparison, and it runs unoptimized there. Its mode and constants are put back with the plain state, and a rehearsed call gets copies of its buffers.
It is refused if it assigns to an attribute, keeps a list or dict, or squeezes an axis whose length depends on the data, since no check can be added to its trace. The search for wrong lengths of 1 knows its ATen operations.

**Test.** `tests/with_torch/test_script_parts.py`.

**Cost.** TorchScript optimizes the part again when PyTorch next runs it. As in 0.2, a part that reads a length fixes it, so that a step with another fails, and a traced convolution or the result of
`torch.jit.script` is refused.
