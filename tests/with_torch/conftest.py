"""These tests need PyTorch, so `scripts/check-torch` runs them, in an environment that has it."""

import importlib.util

import pytest

if importlib.util.find_spec("torch") is None:
    collect_ignore_glob = ["*"]
else:
    import torch

    torch.set_num_threads(1)


@pytest.fixture(autouse=True)
def distributions_check_their_arguments():
    """That is PyTorch's default, but an earlier test's `torch.compile` turns it off for the whole process."""
    torch.distributions.Distribution.set_default_validate_args(True)
