"""Running storms, and the programs that cut links."""

from __future__ import annotations

import json
import shutil
import subprocess
import sys
import tempfile
from pathlib import Path

import pytest
from private_network import CANNOT_CUT

STORE_AND_LINK_FAULTS = ("unmount_store", "swap_store", "hang_store", "flip_bits", "slow_link", "lossy_link")


def chaos(flags: str) -> dict:
    """The summary of `accounts` under storms. The record is kept only if it breaks a rule."""
    folder = tempfile.mkdtemp(prefix="stepwise-storms-")
    command = [sys.executable, "-m", "judge", "run", "accounts", folder, *flags.split()]
    done = subprocess.run(command, capture_output=True, text=True)
    assert done.returncode == 0, f"{folder}\n{done.stdout}{done.stderr}"
    shutil.rmtree(folder)
    summary = json.loads(done.stdout.splitlines()[-1])
    return summary | summary["accounts"]


def in_private_network(program: str, folder: Path) -> None:
    done = subprocess.run([sys.executable, Path(__file__).with_name(program), folder / "cluster"])
    if done.returncode == CANNOT_CUT:
        pytest.skip("network namespaces are not allowed here")
    assert done.returncode == 0
