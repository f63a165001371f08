"""What every launcher must do, whatever the manager."""

from __future__ import annotations

import functools
import json
import os
import re
import signal
import subprocess
import sys
from collections.abc import Callable
from pathlib import Path
from typing import Any

import pytest
import waiting

import stepwise as sw
from harness import folders
from stepwise._local import executable

ROOT = Path(__file__).parents[2]
SIZE = {"masters": 3, "machines": 3, "parameter_tasks": 2, "compute_tasks": 4, "patience": 300}
MAIN_JOB = 'stepwise bench larkspur --connect "$STEPWISE_ADDRESS" --shard-mb 1 --steps 30 --verify --json'


eventually = functools.partial(waiting.eventually, seconds=180)


def stepwise(*arguments: Any, **options: Any) -> subprocess.CompletedProcess:
    return subprocess.run([executable(), *map(str, arguments)], capture_output=True, text=True, **options)


def nodes_of(data: Path) -> dict[int, list[str]]:
    """The command line of each live master and agent that has the credentials in `data`."""
    found = {}
    for process in folders.entries("/proc", "[0-9]*"):
        try:
            words = (process / "cmdline").read_text().split("\0")
        except (OSError, UnicodeDecodeError):
            continue
        if f"--credentials={data}/credentials/node" in words:
            found[int(process.name)] = words
    return found


def agent_pid(cluster: sw.launch.LaunchedCluster, name: str) -> int | None:
    return next((it["pid"] for it in cluster.status()["machines"] if it["name"] == name and it["up"]), None)


def lose_agent(cluster: sw.launch.LaunchedCluster, name: str, harm: Callable[[int], object]) -> None:
    """Harms an agent, and waits until another has taken its place and the first is gone."""
    old = agent_pid(cluster, name)
    harm(old)
    eventually(lambda: agent_pid(cluster, name) not in (old, None))
    eventually(lambda: old not in nodes_of(cluster.data))


def counting(session: sw.Session) -> sw.CompiledStep:
    counts = sw.Graph().variable("counts", (8,), "int64", shards=2)
    return session.compile(updates=[counts.add(sw.replicate(lambda x: x * 0 + 1, 4)(counts))])


def survives_losses(cluster: sw.launch.LaunchedCluster, harm: Callable[[int], object]) -> None:
    """A compute machine is lost, then the leader, and both come back with no step lost."""
    session = cluster.session()
    step = counting(session)
    sw.fit(step, 5)
    lose_agent(cluster, "machine-2", harm)
    sw.fit(step, 5)

    wanted = f"--advertise={cluster.status()['leader']}"
    leaders = lambda: {pid for pid, words in nodes_of(cluster.data).items() if wanted in words}  # noqa: E731
    (old,) = leaders()
    os.kill(old, signal.SIGKILL)
    sw.fit(step, 5)
    eventually(lambda: leaders() - {old})
    asking = (
        "masters",
        "--json",
        "--connect",
        cluster.address,
        "--credentials",
        cluster.data / "credentials/node",
    )
    roles = lambda: [it["role"].lower() for it in json.loads(stepwise(*asking).stdout)["masters"]]  # noqa: E731
    eventually(lambda: sorted(roles()) == ["follower", "follower", "leader"])
    assert session.read("counts").tolist() == [15] * 8
    assert session.losses() == []
    with pytest.raises(sw.Error, match="TLS"):
        sw.connect(cluster.address, "default")


def runs_the_main_job(manager: str, data: Path, *prefix: str) -> None:
    config = data.with_suffix(".toml")
    config.write_text("[launch]\n" + "".join(f"{key} = {value}\n" for key, value in SIZE.items()))
    launch = [executable(), "launch", manager, "--config", config, "--data", data, "--", "sh", "-c", MAIN_JOB]
    done = subprocess.run([*prefix, *launch], capture_output=True, text=True)
    assert done.returncode == 0, done.stdout + done.stderr
    figures = json.loads(done.stdout.splitlines()[-1])
    assert (figures["verified"], figures["steps"], figures["machines"]) == (True, 30, 3)
    eventually(lambda: not nodes_of(data))


def ends_with_its_launcher(manager: str, data: Path, how: signal.Signals) -> None:
    command = [executable(), "launch", manager, "--data", data, "--parameter-tasks=1", "--compute-tasks=1"]
    with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as launcher:
        try:
            assert any("STEPWISE_ADDRESS=" in line for line in launcher.stderr)
            assert len(nodes_of(data)) == 2
        finally:
            launcher.send_signal(how)
    eventually(lambda: not nodes_of(data))


def follows_the_guide(heading: str, folder: Path) -> None:
    """Runs the Python under a heading of docs/launching.md."""
    section = (ROOT / "docs/launching.md").read_text().split(f"\n## {heading}\n")[1].split("\n## ")[0]
    (code,) = re.findall(r"```python\n(.*?)```", section, re.DOTALL)
    subprocess.run([sys.executable, "-c", code], cwd=folder, check=True)
