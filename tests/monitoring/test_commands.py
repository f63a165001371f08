"""The commands that look at a cluster."""

import json
import os
import signal
import subprocess

import pytest
from waiting import eventually
from watched import command, training

import stepwise as sw
from stepwise._local import executable


@pytest.fixture(scope="module")
def cluster():
    with sw.local(2, 22, machines=24) as cluster, training(cluster, "night"):
        yield cluster


def output(cluster, *words):
    return subprocess.check_output(command(cluster, *words), text=True)


def test_workspaces_and_checkpoints(cluster):
    eventually(
        lambda: json.loads(output(cluster, "workspaces", "--json"))["workspaces"][0]["steps_per_minute"]
    )
    with cluster.session("night") as session:
        saved = session.save()
    (night,) = json.loads(output(cluster, "workspaces", "--json"))["workspaces"]
    assert night["checkpoint"]["id"] == saved.id
    assert 0 < night["latency_p50_seconds"] <= night["latency_p99_seconds"]
    assert f"step {saved.step:,}, " in output(cluster, "workspaces")
    (listed,) = json.loads(output(cluster, "checkpoints", "night", "--json"))["checkpoints"]
    assert (listed["id"], listed["current"]) == (saved.id, True)


def test_trace_writes_a_timeline_and_prints_the_critical_path(cluster, tmp_path):
    file = tmp_path / "trace.json"
    found = json.loads(output(cluster, "trace", "night", "--json", "-o", file))
    assert len({stop["process"] for stop in found["critical_path"]}) >= 3
    assert any(
        event.get("args", {}).get("step") == found["step"]
        for event in json.loads(file.read_text())["traceEvents"]
    )
    phases = {phase["name"]: phase for phase in found["phases"]}
    assert {"values from shards have come", "replicas end", "shards have written"} <= set(phases)
    assert all(it["half_ms"] <= it["p90_ms"] <= it["last_ms"] for it in phases.values())
    assert phases["replicas end"]["last_ms"] == pytest.approx(found["step_ms"])
    assert sum(it["steps"] for it in phases["replicas end"]["last_machines"]) == found["steps"] == 3
    assert [sum(it["share"] for it in group["shares"]) for group in found["time"]] == pytest.approx([1, 1])
    assert found["requests"]["latency"]["typical_ms"] > 0
    assert "critical path of step" in output(cluster, "trace", "-o", file)

    refused = subprocess.run(command(cluster, "trace", "nihgt"), text=True, capture_output=True)
    assert refused.returncode == 1 and "no workspace 'nihgt'" in refused.stderr
    assert len(cluster.status()["workspaces"]) == 1


def test_the_status_of_a_large_cluster_lists_only_what_is_amiss(cluster):
    victim = cluster.nodes("agent")[-1]
    os.kill(victim.pid, signal.SIGKILL)
    eventually(lambda: "Machines: 24, 23 up, 1 DOWN" in output(cluster, "status"))
    assert [line.split()[0] for line in output(cluster, "status").splitlines() if "machine-" in line] == [
        victim.name
    ]
    assert output(cluster, "status", "--all").count("machine-") == 24


def test_bash_completes_commands():
    script = f"""source <({executable()} completion bash)
        COMP_WORDS=(stepwise das) COMP_CWORD=1; _stepwise stepwise das stepwise; echo ${{COMPREPLY[@]}}"""
    assert subprocess.check_output(["bash", "-c", script], text=True).split() == ["dashboard"]
