"""Running `./run chaos`, and the programs that cut links."""

from __future__ import annotations

import json
import subprocess
import sys
from pathlib import Path

import pytest
from private_network import CANNOT_CUT

STORE_AND_LINK_FAULTS = ("unmount_store", "swap_store", "hang_store", "flip_bits", "slow_link", "lossy_link")


def chaos(flags: str) -> dict:
    done = subprocess.run(
        [sys.executable, "-m", "chaos", "--json", *flags.split()], capture_output=True, text=True
    )
    assert done.returncode == 0, done.stdout + done.stderr
    return json.loads(done.stdout.splitlines()[-1])


def in_private_network(program: str, folder: Path) -> None:
    done = subprocess.run([sys.executable, Path(__file__).with_name(program), folder / "cluster"])
    if done.returncode == CANNOT_CUT:
        pytest.skip("network namespaces are not allowed here")
    assert done.returncode == 0
