"""The scenario of notices, with no second fault."""

import subprocess

import pytest
from judging import record

from harness.network import UNSHARE
from judge.runner import check

SHAPES_A_LINK = "ip link add trial type veth && tc qdisc add dev trial root htb"


def test_a_notice_on_a_limited_link_loses_no_step(tmp_path):
    if subprocess.run([*UNSHARE, "sh", "-c", SHAPES_A_LINK], capture_output=True).returncode:
        pytest.skip("links cannot be given a speed here")
    violations, summary = check(record("chains", tmp_path, "--faults notices --only nothing_else"))
    assert violations == {}
    assert summary["cases"]["drains_lose_nothing"] == summary["cases"]["serial"] == 2
