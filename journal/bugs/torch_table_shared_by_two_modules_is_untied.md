# A table that two modules share is trained apart

**Found by** the second test pass on the clients, at `18a7ecbb`.

**How it showed.** Two towers with one `nn.Embedding`, loaded under two prefixes, trained two copies, of which a server kept one.

**Cause.** Tensors were known by identity only within one module.

**Fix.** An optimizer refuses to train the second copy. One module that is loaded twice is still two copies, and so is a part that only one side trains. To make them one variable would have dropped a name that exports and checkpoints have. The first program expects a refusal at `load`, so it now stops with this later one.

**Test.** `tests/with_torch/test_later_calls.py`, and `tests/torch_programs/test_namesakes.py` without PyTorch.
