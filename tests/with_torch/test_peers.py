"""The benchmarks' losses follow those of the same jobs in PyTorch."""

import json
import subprocess
import sys

import pytest


@pytest.mark.parametrize("flags", ["dlrm", "tables --tables 12 --products mkl"])
def test_losses_follow_pytorchs(flags):
    pytest.importorskip("fbgemm_gpu")
    from peers import pytorch_dlrm

    # It forks its workers, which PyTorch refuses in a process where an earlier test has taken a gradient.
    flags = f"{flags} --most-rows 500 --examples 16 --replicas 2 --compare 6".split()
    found = json.loads(
        subprocess.check_output([sys.executable, pytorch_dlrm.__file__, *flags]).splitlines()[-1]
    )
    assert found["largest_difference"] < 1e-4 and len(set(found["stepwise"])) == 6
