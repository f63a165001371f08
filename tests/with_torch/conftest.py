"""These tests need PyTorch, so `scripts/check-torch` runs them and `./check` does not."""

import importlib.util

if importlib.util.find_spec("torch") is None:
    collect_ignore_glob = ["*"]
else:
    import torch

    torch.set_num_threads(1)
