# A table by key that is looked up with `F.embedding_bag`, `F.embedding` or `weight[ids]` is served wrongly

**Found** at `dd8ab6c7`, by the independent test pass on the client.

**How it showed.** `F.embedding_bag` took keys for rows when served.

**Cause.** Only calls of the owning module were translated.

**Fix.** `load_weights` gives the module a `KeyedWeight`, which turns keys into rows in the same ATen operations as training, and leaves the module's attributes alone.

**Test.** `test_a_server_predicts_as_the_cluster_does` in `tests/with_torch/test_generated_servers.py`. The fault was in code that runs inside PyTorch, so no stored program can show it.

**Cost.** A served table can only be looked up, and only through the module's attributes.
