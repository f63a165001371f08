# A part from `torch.jit.trace` is refused

**How it showed.** A module with a layer from `torch.jit.trace` was refused, with a `TypeError` about `OrderedDictWrapper`. Release 0.2 loaded it, and trained simple ones correctly.

**Cause.** The search for assignments to buffers takes each part to keep them in a dict, and such a part does not.

**Still open.** Copying them to a dict was tried, and a traced `nn.Linear` then trained as in PyTorch. But a call with `training=False` left the user's traced part in evaluation mode, in silence.
Others were still refused, or had their batch size fixed, depending on how often they had run before. Release 0.2 also trained one with a BatchNorm in evaluation mode to other weights than
PyTorch did. So the refusal stays. It comes before anything is added to the graph.

**Test.** `test_a_part_may_come_from_jit_trace`, in `tests/with_torch/test_modules.py`.
