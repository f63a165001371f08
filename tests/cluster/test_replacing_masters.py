"""Masters move to new addresses while steps run, and then the leader changes."""

from __future__ import annotations

import contextlib
import json
import os
import signal
import subprocess
import urllib.error
import urllib.request
from collections.abc import Iterator
from pathlib import Path

import pytest
import signals
from test_masters import Counter, Load, kill
from waiting import eventually

import stepwise as sw
from harness.network import reserved_port
from stepwise._local import executable, run_command


class Newcomer:
    """A master that an operator starts by hand."""

    def __init__(self, cluster: sw.LocalCluster, port: int, data: Path) -> None:
        self.address = f"127.0.0.2:{port}"
        self._flags = [f"--listen={self.address}", f"--store={cluster.store}", f"--data={data}"]
        self._log = data.with_suffix(".log")
        self._process: subprocess.Popen | None = None

    def start(self, *flags: str) -> None:
        self.stop()
        with self._log.open("a") as log:
            self._process = subprocess.Popen([executable(), "master", *self._flags, *flags], stderr=log)

    def log(self) -> str:
        return self._log.read_text()

    def stop(self) -> None:
        if self._process:
            self._process.kill()
            self._process.wait()

    def get(self, path: str, seconds: float | None = None) -> tuple[int, str]:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        try:
            with opener.open(f"http://{self.address}{path}", timeout=seconds) as answer:
                return answer.status, answer.read().decode()
        except urllib.error.HTTPError as error:
            return error.code, ""
        except OSError:
            return 0, ""


@pytest.fixture
def newcomer_to(tmp_path: Path) -> Iterator:
    with contextlib.ExitStack() as stack:

        def make(cluster: sw.LocalCluster) -> Newcomer:
            port = stack.enter_context(reserved_port("127.0.0.2"))
            newcomer = Newcomer(cluster, port, tmp_path / str(port))
            stack.callback(newcomer.stop)
            return newcomer

        yield make


def replace(old: str, new: Newcomer) -> None:
    run_command("masters", f"--connect={old}", "replace", old, new.address)


def machines_up(address: str) -> int:
    with contextlib.suppress(sw.LaunchError):
        status = json.loads(run_command("status", f"--connect={address}", "--json"))
        return sum(machine["up"] for machine in status["machines"])
    return 0


def test_agents_and_sessions_follow_a_lone_master_to_its_new_address(newcomer_to) -> None:
    with sw.local(2, 2, machines=2) as cluster:
        idle, old, new = Counter(cluster.session("idle")), cluster.leader(), newcomer_to(cluster)
        idle.run(5)
        with Load(cluster) as load:
            new.start(f"--peers={old.address}")
            replace(old.address, new)
            eventually(lambda: machines_up(new.address) == 2)
            load.await_progress()
            kill(cluster, old.name)
            load.await_progress()
            new.start()
        idle.run(5)
        idle.session.save()


def test_agents_and_sessions_find_a_leader_among_masters_that_came_after_them(newcomer_to) -> None:
    with sw.local(2, 2, machines=2, masters=3) as cluster, Load(cluster):
        leader = cluster.leader()
        for old in [master for master in cluster.nodes("master") if master.name != leader.name]:
            new = newcomer_to(cluster)
            new.start(f"--peers={cluster.address}")
            replace(old.address, new)
            kill(cluster, old.name)
        kill(cluster, leader.name)


def test_a_master_that_was_replaced_sends_on_an_agent_that_missed_the_news(newcomer_to) -> None:
    with sw.local(1, 1, machines=2) as cluster:
        old, new, agent = cluster.leader(), newcomer_to(cluster), cluster.nodes("agent")[0]
        signals.send(agent.pid, signal.SIGSTOP)
        eventually(lambda: machines_up(old.address) == 1)
        new.start(f"--peers={old.address}")
        replace(old.address, new)
        signals.send(agent.pid, signal.SIGCONT)
        eventually(lambda: machines_up(new.address) == 2)


def test_an_agent_keeps_an_address_that_it_was_given_before_a_master_was_there(newcomer_to) -> None:
    with sw.local(1, 1) as cluster:
        old, new = cluster.leader(), newcomer_to(cluster)
        flags = [f"--join={old.address},{new.address}", "--name=early", "--compute-tasks=1"]
        with subprocess.Popen([executable(), "agent", *flags, f"--die-with={os.getpid()}"]) as agent:
            try:
                eventually(lambda: machines_up(old.address) == 2)
                signals.send(agent.pid, signal.SIGSTOP)
                eventually(lambda: machines_up(old.address) == 1)
                new.start(f"--peers={old.address}")
                replace(old.address, new)
                eventually(lambda: machines_up(new.address) == 1)
                kill(cluster, old.name)
                signals.send(agent.pid, signal.SIGCONT)
                eventually(lambda: machines_up(new.address) == 2)
            finally:
                agent.kill()


def test_a_master_with_no_peers_and_no_log_waits_for_the_cluster_that_has_its_store(newcomer_to) -> None:
    with sw.local(2, 2, machines=2) as cluster:
        counter, old, new = Counter(cluster.session()), cluster.leader(), newcomer_to(cluster)
        counter.run(5)
        counter.session.save()
        new.start()
        eventually(lambda: "stepwise_has_leader 1" in new.get("/metrics")[1])
        assert "stepwise_is_leader 0" in new.get("/metrics")[1]
        replace(old.address, new)
        eventually(lambda: machines_up(new.address) == 2)
        kill(cluster, old.name)
        counter.run(5)
        counter.session.save()
        assert counter.session.losses() == []


def test_a_master_is_ready_only_while_it_votes(newcomer_to) -> None:
    with sw.local(1, 1) as cluster:
        new = newcomer_to(cluster)
        new.start(f"--peers={cluster.address}")
        eventually(lambda: "stepwise_has_leader 1" in new.get("/metrics")[1])
        assert new.get("/readyz")[0] == 503
        assert "stepwise_is_voter 0" in new.get("/metrics")[1]
        run_command("masters", f"--connect={cluster.address}", "add", new.address)
        eventually(lambda: new.get("/readyz")[0] == 200 and "stepwise_is_voter 1" in new.get("/metrics")[1])


@pytest.mark.parametrize("silent", ["leader", "store"])
def test_a_master_with_no_peers_takes_no_store_from_a_silent_cluster_unless_told_to(
    newcomer_to, silent: str
) -> None:
    with sw.local(1, 1) as cluster:
        counter, old, new = Counter(cluster.session()), cluster.leader(), newcomer_to(cluster)
        counter.run(5)
        counter.session.save()
        fences, aside = Path(cluster.store) / "fences", Path(cluster.store) / "aside"
        claimed = set(os.listdir(fences))
        os.kill(old.pid, signal.SIGSTOP)
        if silent == "store":
            fences.rename(aside)
            fences.touch()
        try:
            new.start()
            if silent == "store":
                # A master that waits for its store has bound its port, and does not serve it yet.
                eventually(lambda: "cannot tell whether" in new.log() or new.get("/healthz", seconds=1)[0])
                fences.unlink()
                aside.rename(fences)
            eventually(lambda: "waits to be added" in new.log() or set(os.listdir(fences)) != claimed)
            assert set(os.listdir(fences)) == claimed
        finally:
            os.kill(old.pid, signal.SIGCONT)
        eventually(lambda: "stepwise_has_leader 1" in new.get("/metrics")[1])
        assert "stepwise_is_leader 0" in new.get("/metrics")[1]
        counter.run(5)
        counter.session.save()

        kill(cluster, old.name)
        claimed = set(os.listdir(fences))
        new.start(f"--peers={new.address}")
        eventually(lambda: set(os.listdir(fences)) != claimed)
