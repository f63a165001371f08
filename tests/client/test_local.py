"""Local clusters: starting, steering, and leaving nothing behind."""

import functools
import json
import os
import signal
import socket
import subprocess
import sys
import threading
import time
from collections import Counter
from pathlib import Path

import pytest
import signals
import waiting

import stepwise as sw
from harness.network import reserved_port
from stepwise._local import executable


def counter(session):
    count = sw.Graph().variable("count", (), "int64", init=0)
    return session.compile(fetch=count, updates=count.add(1))


def running(pids):
    """Those that still exist. A zombie whose parent was killed is for the system to clear away."""

    def state(pid):
        try:
            return Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[0]
        except OSError:
            return "Z"

    return [pid for pid in pids if state(pid) != "Z"]


eventually = functools.partial(waiting.eventually, seconds=60)


def stepwise(*arguments):
    return subprocess.run([executable(), *arguments], capture_output=True, text=True, check=True).stdout


def test_it_lists_every_process_and_ends_them_all_even_frozen():
    with sw.local(2, 4, machines=3, masters=3, spares=1, tls=True) as cluster:
        nodes = cluster.nodes()
        working = Counter(node.role for node in nodes if not node.spare)
        assert working == {"master": 3, "agent": 3, "parameter": 2, "compute": 4}
        pids = [node.pid for node in nodes]
        assert len(set(running(pids))) == len({node.name for node in nodes}) == len(nodes)
        assert counter(cluster.session()).run().value == 0
        for pid in pids:
            signals.send(pid, signal.SIGSTOP)
    assert not any(Path(f"/proc/{pid}").exists() for pid in pids)
    assert not cluster.data.exists()


@pytest.mark.parametrize("victim", ["program", "supervisor"])
def test_nothing_outlives_a_killed_parent(tmp_path, victim):
    script = """
import json, time, stepwise as sw
cluster = sw.local(1, 1)
print(json.dumps([node.pid for node in cluster.nodes()]), flush=True)
time.sleep(600)
"""
    environment = {**os.environ, "TMPDIR": str(tmp_path)}
    with subprocess.Popen([sys.executable, "-c", script], stdout=subprocess.PIPE, env=environment) as program:
        try:
            pids = json.loads(program.stdout.readline())
            (data,) = tmp_path.iterdir()
            supervisor = int((data / "lock").read_text())
            for pid in pids:
                signals.send(pid, signal.SIGSTOP)
            os.kill(program.pid if victim == "program" else supervisor, signal.SIGKILL)
            eventually(lambda: not running([*pids, supervisor]))
            assert victim == "supervisor" or not data.exists()
        finally:
            program.kill()


def test_it_outlives_the_thread_that_started_it():
    started = []
    thread = threading.Thread(target=lambda: started.append(sw.local(1, 1)))
    thread.start()
    thread.join()
    with started[0] as cluster:
        time.sleep(0.5)
        assert counter(cluster.session()).run().value == 0


def test_the_same_data_brings_back_what_was_saved(tmp_path):
    with sw.local(1, 1, machines=2, data=tmp_path) as cluster, cluster.session("w") as session:
        step = counter(session)
        step.run(), session.save(), step.run()
        with pytest.raises(sw.LaunchError, match="already up"):
            sw.local(1, 1, machines=2, data=tmp_path)
    with sw.local(1, 1, machines=2, data=tmp_path) as again, again.session("w") as session:
        assert again.address == cluster.address
        try:
            count = session.read("count")
        except sw.StepsLost as error:
            session.acknowledge(error)
            count = session.read("count")
        assert count == 1 and [len(loss.steps) for loss in session.losses()] == [1]


def test_nodes_can_be_restarted_and_machines_added():
    with sw.local(1, 1, machines=2) as cluster, cluster.session() as session:
        step = counter(session)
        step.run()
        before = {node.name: node for node in cluster.nodes()}
        os.kill(before["master-0"].pid, signal.SIGKILL)
        pending = step.submit()
        cluster.restart("master-0")
        assert pending.result().value == 1
        cluster.restart("machine-1", wait=True)
        assert cluster.add_machine(compute_tasks=2).name == "machine-2"
        after = {node.name: node for node in cluster.nodes()}
        assert set(after) - set(before) == {"machine-2", "compute-1", "compute-2"}
        for name in ("master-0", "machine-1", "compute-0"):
            assert after[name].pid != before[name].pid and after[name].address == before[name].address
        assert step.run().value == 2


def test_ctrl_c_interrupts_a_wait_on_a_frozen_cluster():
    with sw.local(1, 1) as cluster, cluster.session() as session:
        step, master = counter(session), cluster.leader()
        signals.send(master.pid, signal.SIGSTOP)
        run = functools.partial(step.run, key="once")
        for wait in (run, session.save, session.history, lambda: session.read("count")):
            ctrl_c = threading.Timer(0.2, signal.pthread_kill, (threading.main_thread().ident, signal.SIGINT))
            with pytest.raises(KeyboardInterrupt):
                ctrl_c.start()
                wait()
        signals.send(master.pid, signal.SIGCONT)
        # Ctrl-C cancels the step unless it commits first, and its key settles which.
        assert session.read("count") == len(session.history())
        run()
        assert session.read("count") == 1


def test_an_impossible_cluster_says_why():
    with pytest.raises(sw.LaunchError, match="2 tasks cannot make 3 machines"):
        sw.local(1, 1, machines=3)


def test_up_status_checkpoints_and_down(tmp_path):
    data = f"--data={tmp_path}"
    up = json.loads(stepwise("up", "--detach", "--tls", "--json", "--machines=2", data))
    try:
        with sw.connect(up["address"], "night", credentials=up["credentials"]) as session:
            counter(session).run()
            checkpoint = session.save()
        status = json.loads(stepwise("status", "--json", data))
        assert "night" in stepwise("status", data) and checkpoint.id in stepwise("checkpoints", data)
        (listed,) = json.loads(stepwise("checkpoints", "night", "--json", data))["checkpoints"]
        assert (listed["id"], listed["step"]) == (checkpoint.id, checkpoint.step)
    finally:
        stepwise("down", data)
    tasks = [task["pid"] for machine in status["machines"] for task in machine["tasks"]]
    assert len(tasks) == 6 and not running([*tasks, *(node["pid"] for node in up["nodes"])])
    assert "No cluster" in stepwise("down", data)


def test_up_waits_for_the_port_of_a_master_that_is_still_dying(tmp_path):
    with sw.local(1, 1, data=tmp_path) as cluster:
        host, port = cluster.address.split(":")
    with socket.create_server((host, int(port))) as dying:
        threading.Timer(2, dying.close).start()
        sw.local(1, 1, data=tmp_path).close()


@pytest.fixture
def address():
    with reserved_port() as port:
        yield f"127.0.0.1:{port}"


def test_a_master_and_agents_started_by_hand_make_a_cluster(tmp_path, address):
    commands = [
        ["master", "--listen", address, "--data", "master", "--store", "store"],
        ["agent", "--join", address, "--name", "a", "--parameter-tasks", "1"],
        ["agent", "--join", address, "--name", "b", "--compute-tasks", "2", "--first-compute", "7"],
    ]
    nodes = [subprocess.Popen([executable(), *command], cwd=tmp_path) for command in commands]
    try:
        with sw.connect(address, "w") as session:
            eventually(lambda: len(session.status()["machines"]) == 2)
            names = {task["name"] for machine in session.status()["machines"] for task in machine["tasks"]}
            assert names == {"a-parameter-0", "compute-7", "compute-8"}
            assert counter(session).run().step == session.save().step
    finally:
        for node in nodes:
            node.kill()
            node.wait()


def test_the_executable_is_found_without_a_call_that_is_unsafe_among_threads(monkeypatch):
    """The first call of `sysconfig.get_path` shows other threads a table that is half filled."""
    monkeypatch.delattr("sysconfig.get_path")
    assert executable().exists()
