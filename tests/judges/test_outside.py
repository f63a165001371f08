"""The commands for a cluster whose faults come from outside, here a holder that never comes back."""

import json
import subprocess
import sys
import time

import stepwise as sw
from harness import inject
from harness.cluster import layout, running
from independent.lossless.checker import check, narrow
from independent.lossless.packing import load

# As on a machine that has no pyarrow.
MAIN = "import sys; sys.modules['pyarrow'] = None; from independent.lossless.__main__ import main; main()"


def start(*arguments: object) -> subprocess.Popen:
    command = [sys.executable, "-c", MAIN, *map(str, arguments)]
    pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.PIPE}
    return subprocess.Popen(command, text=True, **pipes)


def test_a_holder_is_lost_for_good(tmp_path, tmp_path_factory):
    with running(tmp_path_factory.mktemp("cluster"), layout(4, 4, 8)) as cluster:
        users = ["--credentials", cluster.credentials_of("ada"), "--neighbour", cluster.credentials_of("eve")]
        users += ["--operator", cluster.node_credentials]
        with start("record", tmp_path, "--connect", cluster.address, "--seconds", 10, *users) as recorder:
            assert any("faults may begin" in line for line in recorder.stderr)
            with sw.connect(**json.loads((tmp_path / "session.json").read_text())) as session:
                home = session.variables()[0].homes[0]
            (victim,) = (machine for machine in cluster.machines if home.startswith(f"{machine.name}-"))
            killed = time.time()
            inject.kill([victim])
            told = recorder.stderr.read()
        assert recorder.returncode == 0, told
    size, calls = load(tmp_path)
    assert check(size, narrow(calls, [(killed, killed + 3)]))[0] == {}

    # An error is excused by a fault that was declared, and by no other.
    last = [call for call in calls if call["op"] == "sight"][-1]
    last |= {"outcome": "Unavailable", "whole": False}
    assert check(size, narrow(calls, [(killed, time.time())]))[0] == {}
    assert list(check(size, narrow(calls, []))[0]) == ["blameless"]
