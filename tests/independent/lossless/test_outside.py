"""The commands for a cluster whose faults come from outside, here a holder that never comes back."""

import json
import signal
import subprocess
import sys
import time
from pathlib import Path

import stepwise as sw

from ..faults import send
from .checker import check, narrow
from .packing import load

# As on a machine that has no pyarrow.
MAIN = "import sys; sys.modules['pyarrow'] = None; from independent.lossless.__main__ import main; main()"


def start(*arguments: object) -> subprocess.Popen:
    command = [sys.executable, "-c", MAIN, *map(str, arguments)]
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    return subprocess.Popen(command, cwd=Path(__file__).parents[2], text=True, **pipes)


def test_a_holder_is_lost_for_good(tmp_path):
    with sw.local(4, 4, machines=8, tls=True) as cluster:
        users = ["--credentials", cluster.credentials_of("ada"), "--neighbour", cluster.credentials_of("eve")]
        users += ["--operator", cluster.data / "credentials" / "node"]
        with start("record", tmp_path, "--connect", cluster.address, "--seconds", 10, *users) as recorder:
            assert any("faults may begin" in line for line in recorder.stderr)
            with sw.connect(**json.loads((tmp_path / "session.json").read_text())) as session:
                home, nodes = session.variables()[0].homes[0], cluster.nodes()
            (victim,) = (node.machine for node in nodes if node.name == home)
            killed = time.time()
            for node in nodes:
                if node.machine == victim:
                    send(node, signal.SIGKILL)
            told = recorder.stderr.read()
        assert recorder.returncode == 0, told
    size, calls = load(tmp_path)
    assert check(size, narrow(calls, [(killed, killed + 3)]))[0] == {}

    # An error is excused by a fault that was declared, and by no other.
    last = [call for call in calls if call["op"] == "sight"][-1]
    last |= {"outcome": "Unavailable", "whole": False}
    assert check(size, narrow(calls, [(killed, time.time())]))[0] == {}
    assert list(check(size, narrow(calls, []))[0]) == ["blameless"]
