# A served bag counts its padding, if its table by key is tied to an embedding with no `padding_idx`

**Found** at `dd8ab6c7`, by the independent test pass on leads.

**How it showed.** A served bag pooled its padding.

**Cause.** A padding key that had a row was not left out.

**Fix.** `load_weights` gives the module a `KeyedWeight`, which turns keys into rows in the same ATen operations as training, and leaves the module's attributes alone.

**Test.** `test_a_server_predicts_as_the_cluster_does` in `tests/with_torch/test_generated_servers.py`. The fault was in code that runs inside PyTorch, so no stored program can show it.

**Cost.** A served table can only be looked up, and only through the module's attributes.
