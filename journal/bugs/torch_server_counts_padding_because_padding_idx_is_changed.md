# A served module that reads its embedding's `padding_idx` predicts otherwise than it did in training

**Found** at `dd8ab6c7`, by the independent test pass on the client.

**How it showed.** A mask by `padding_idx` masked nothing when served.

**Cause.** `load_weights` changed that attribute, and the module's arguments.

**Fix.** `load_weights` gives the module a `KeyedWeight`, which turns keys into rows in the same ATen operations as training, and leaves the module's attributes alone.

**Test.** `test_a_server_predicts_as_the_cluster_does` in `tests/with_torch/test_generated_servers.py`. The fault was in code that runs inside PyTorch, so no stored program can show it.

**Cost.** A served table can only be looked up, and only through the module's attributes.
