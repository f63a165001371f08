"""The commands for a cluster whose faults come from outside, here a holder that never comes back."""

import subprocess
import sys
import time

from judging import broken

from harness import inject
from harness.cluster import layout, running
from judge.checks.fault_log import declare
from judge.record import load, read_all

# As on a machine that has no pyarrow.
MAIN = "import sys; sys.modules['pyarrow'] = None; from judge.__main__ import main; main()"


def start(*arguments: object) -> subprocess.Popen:
    command = [sys.executable, "-c", MAIN, *map(str, arguments)]
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    return subprocess.Popen(command, text=True, **pipes)


def test_a_holder_is_lost_for_good(tmp_path, tmp_path_factory):
    with running(tmp_path_factory.mktemp("cluster"), layout(4, 4, 8)) as cluster:
        access = ["--connect", cluster.address, "--authority", cluster.node_credentials.parent]
        with start("record", "lossless", tmp_path, "--seconds", 10, *access) as recorder:
            assert any("faults may begin" in line for line in recorder.stderr)
            (source,) = (call for call in read_all(tmp_path / "lossless") if call["op"] == "source")
            with cluster.session(source["workspace"], user="ada") as session:
                home = session.variables()[0].homes[0]
            (victim,) = (machine for machine in cluster.machines if home.startswith(f"{machine.name}-"))
            killed = time.time()
            inject.kill([victim])
            told = recorder.stderr.read()
        assert recorder.returncode == 0, told
    recorded = load(tmp_path)
    assert broken(declare(recorded, [(killed, killed + 3)])) == {}

    # An error is excused by a fault that was declared, and by no other.
    last = [call for call in recorded.calls["lossless"] if call["op"] == "sight"][-1]
    last |= {"outcome": "Unavailable", "whole": False}
    assert broken(declare(recorded, [(killed, time.time())])) == {}
    assert list(broken(declare(recorded, []))) == ["causes"]
