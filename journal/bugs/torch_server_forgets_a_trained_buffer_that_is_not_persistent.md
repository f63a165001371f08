# `sw.torch.load_weights` passes over a buffer that training changed, if it is not persistent

**Found** at `dd8ab6c7`, by the independent test pass on leads.

**How it showed.** A running mean was zero when served.

**Cause.** `load_weights` took its names from the `state_dict` alone.

**Fix.** It also loads each other buffer that the weights have in its shape.

**Test.** `test_a_server_predicts_as_the_cluster_does` in `tests/with_torch/test_generated_servers.py`. The fault was in code that runs inside PyTorch, so no stored program can show it.
