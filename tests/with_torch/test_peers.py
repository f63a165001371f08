"""The benchmarks' losses follow those of the same jobs in PyTorch."""

import pytest


@pytest.mark.parametrize("flags", ["dlrm", "tables --tables 12 --products mkl"])
def test_losses_follow_pytorchs(flags):
    pytest.importorskip("fbgemm_gpu")
    from peers import pytorch_dlrm

    found = pytorch_dlrm.main(f"{flags} --most-rows 500 --examples 16 --replicas 2 --compare 6".split())
    assert found["largest_difference"] < 1e-4 and len(set(found["stepwise"])) == 6
