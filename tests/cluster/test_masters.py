"""Masters are killed, frozen, wiped, rewound and replaced, while steps run that count themselves."""

from __future__ import annotations

import json
import os
import shutil
import signal
import subprocess
import threading
from collections import deque
from pathlib import Path

import pytest
import signals
from waiting import eventually

import stepwise as sw
from harness.network import reserved_port
from stepwise._local import Node, executable

RETRIABLE = (sw.OutcomeUnknown, sw.Unavailable)


class Counter:
    """Steps that each add one to every row of a sharded table, and fetch what it held before."""

    def __init__(self, session: sw.Session) -> None:
        graph = sw.Graph()
        table = graph.variable("table", (4,), "int64", init=0, shards=2)
        self.session = session
        self.step = session.compile(fetch={"before": table + 0}, updates=[table.add(1)])
        self.count = 0

    def run(self, steps: int) -> None:
        """Runs them eight at a time. A step that was lost or ran twice shows in the fetch of the next."""
        goal, pending = self.count + steps, deque()
        while self.count < goal:
            while len(pending) < 8 and self.count + len(pending) < goal:
                pending.append(self.step.submit({}, key=str(self.count + len(pending))))
            try:
                result = pending.popleft().result()
            except RETRIABLE:
                while pending:
                    pending.popleft().exception()
                continue
            assert result["before"].tolist() == [self.count] * 4
            self.count += 1


class Load:
    """A counter that runs in the background for as long as this is entered."""

    def __init__(self, cluster: sw.LocalCluster) -> None:
        self._counter = Counter(cluster.session())
        self._stop = threading.Event()
        self._failure: BaseException | None = None
        self._thread = threading.Thread(target=self._run, daemon=True)

    def _run(self) -> None:
        try:
            while not self._stop.is_set():
                self._counter.run(50)
        except BaseException as failure:
            self._failure = failure

    def await_progress(self) -> None:
        goal = self._counter.count + 100
        eventually(lambda: self._failure or self._counter.count >= goal)
        if self._failure:
            raise self._failure

    def __enter__(self) -> Load:
        self._thread.start()
        self.await_progress()
        return self

    def __exit__(self, failed: object, *_: object) -> None:
        if not failed:
            self.await_progress()
        self._stop.set()
        if not failed:
            self._thread.join()
            session = self._counter.session
            assert self._failure is None and not session.losses()
            assert [key for _, key in session.history()] == [str(n) for n in range(self._counter.count)]


def masters(cluster: sw.LocalCluster, *arguments: str) -> dict[str, str]:
    """Runs `stepwise masters`, and gives each master's role."""
    command = [executable(), "masters", f"--data={cluster.data}", "--json", *arguments]
    listed = json.loads(subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout)["masters"]
    return {master["address"]: master["role"] for master in listed}


def await_three_voters(cluster: sw.LocalCluster) -> None:
    eventually(lambda: sorted(masters(cluster).values()) == ["follower", "follower", "leader"])


def kill(cluster: sw.LocalCluster, name: str) -> Node:
    def current() -> Node:
        return next(node for node in cluster.nodes("master") if node.name == name)

    os.kill(current().pid, signal.SIGKILL)
    eventually(lambda: current().pid is None)
    return current()


def back_up(cluster: sw.LocalCluster, name: str, backup: Path) -> None:
    shutil.copytree(kill(cluster, name).data, backup)
    cluster.restart(name)


def expect_rollback_to(counter: Counter, saved: int) -> None:
    """The next step reports the loss instead of running, and counting then goes on from the checkpoint."""
    with pytest.raises(sw.StepsLost) as lost:
        counter.run(1)
    counter.session.acknowledge(lost.value)
    counter.count = saved
    counter.run(20)


def terminate(cluster: sw.LocalCluster, master: Node) -> None:
    signals.send(master.pid, signal.SIGTERM)
    eventually(lambda: all(node.pid != master.pid for node in cluster.nodes("master")))


def test_a_leader_passes_the_lead_on_at_sigterm_and_ends_even_if_nobody_takes_it() -> None:
    with sw.local(2, 2, machines=2, masters=3) as cluster:

        def has_passed_the_lead_on() -> bool:
            """On a starved host the lead can move by itself, or the time can run out."""
            leader = cluster.leader()
            earlier = {node.log: len(node.log.read_text()) for node in cluster.nodes("master")}
            terminate(cluster, leader)
            load.await_progress()
            said = "".join(log.read_text()[length:] for log, length in earlier.items())
            cluster.restart(leader)
            await_three_voters(cluster)
            return "passing the lead on" in said and "the leader is gone" not in said

        with Load(cluster) as load:
            eventually(has_passed_the_lead_on)
        leader = cluster.leader()
        followers = [node.pid for node in cluster.nodes("master") if node.name != leader.name]
        for pid in followers:
            signals.send(pid, signal.SIGSTOP)
        terminate(cluster, leader)
        for pid in followers:
            signals.send(pid, signal.SIGCONT)


@pytest.mark.parametrize("tls", [False, True])
def test_each_leader_in_turn_is_killed_and_returns_on_a_bad_disk(tls: bool, tmp_path: Path) -> None:
    with sw.local(2, 2, machines=2, masters=3, tls=tls) as cluster, Load(cluster) as load:
        for master in cluster.nodes("master"):
            back_up(cluster, master.name, tmp_path / master.name)
            await_three_voters(cluster)
        for disk in ("intact", "empty", "old"):
            leader = kill(cluster, cluster.leader().name)
            load.await_progress()
            if disk != "intact":
                shutil.rmtree(leader.data)
            if disk == "old":
                shutil.copytree(tmp_path / leader.name, leader.data)
            cluster.restart(leader)
            await_three_voters(cluster)


def test_a_frozen_leader_wakes_to_find_itself_replaced() -> None:
    with sw.local(2, 2, machines=2, masters=3) as cluster, Load(cluster) as load:
        frozen = cluster.leader()
        signals.send(frozen.pid, signal.SIGSTOP)
        load.await_progress()
        signals.send(frozen.pid, signal.SIGCONT)
        await_three_voters(cluster)


def test_followers_find_a_frozen_leader_without_waiting_for_an_election_timeout() -> None:
    with sw.local(2, 2, machines=2, masters=3) as cluster, Load(cluster) as load:
        await_three_voters(cluster)
        load.await_progress()
        frozen, masters = cluster.leader(), cluster.nodes("master")
        signals.send(frozen.pid, signal.SIGSTOP)
        try:
            load.await_progress()
        finally:
            signals.send(frozen.pid, signal.SIGCONT)
        found = f'the leader is gone leader="{frozen.address}"'
        assert any(found in Path(master.log).read_text() for master in masters)


@pytest.mark.parametrize("count", [1, 3])
def test_all_masters_restart_together_and_lose_nothing(count: int) -> None:
    with sw.local(2, 2, machines=2, masters=count) as cluster, Load(cluster):
        stopped = [kill(cluster, master.name) for master in cluster.nodes("master")]
        for master in stopped[1:2]:
            shutil.rmtree(master.data)
        for master in stopped:
            cluster.restart(master)


def test_the_leader_is_replaced_by_a_master_at_a_new_address(tmp_path: Path) -> None:
    with (
        reserved_port("127.0.0.2") as port,
        sw.local(2, 2, machines=2, masters=3) as cluster,
        Load(cluster) as load,
    ):
        address = f"127.0.0.2:{port}"
        flags = [f"--listen={address}", f"--peers={cluster.address}", f"--store={cluster.store}"]
        with subprocess.Popen([executable(), "master", *flags, f"--data={tmp_path}"]) as newcomer:
            try:
                old = cluster.leader()
                masters(cluster, "replace", old.address, address)
                kill(cluster, old.name)
                await_three_voters(cluster)
                # With another of the first three gone, every commit needs the newcomer.
                other = next(master for master in cluster.nodes("master") if master.pid)
                kill(cluster, other.name)
                load.await_progress()
                cluster.restart(other)
                await_three_voters(cluster)
            finally:
                newcomer.kill()


@pytest.mark.parametrize("count", [1, 3])
@pytest.mark.parametrize("disks", ["empty", "from before the save", "from after the save"])
def test_when_every_disk_is_bad_the_loss_is_reported(count: int, disks: str, tmp_path: Path) -> None:
    with sw.local(2, 2, machines=2, masters=count) as cluster:
        counter, names = Counter(cluster.session()), [master.name for master in cluster.nodes("master")]

        def back_up_all(when: str) -> None:
            if disks == when:
                for name in names:
                    back_up(cluster, name, tmp_path / name)
            counter.run(20)

        back_up_all("from before the save")
        counter.session.save()
        back_up_all("from after the save")
        counter.run(20)
        for master in [kill(cluster, name) for name in names]:
            shutil.rmtree(master.data)
            if disks != "empty":
                shutil.copytree(tmp_path / master.name, master.data)
        for name in names:
            cluster.restart(name)
        expect_rollback_to(counter, 20)


def test_agents_accept_a_master_that_was_rewound_to_an_earlier_term(tmp_path: Path) -> None:
    with sw.local(2, 2, machines=2) as cluster:
        master = cluster.leader()
        back_up(cluster, master.name, tmp_path / "backup")
        for _ in range(2):
            cluster.restart(master)
            # No workspace is made, so that the term is the only sign of the rewind.
            eventually(lambda: all(machine["up"] for machine in cluster.status()["machines"]))
        shutil.rmtree(kill(cluster, master.name).data)
        shutil.copytree(tmp_path / "backup", master.data)
        cluster.restart(master)
        eventually(lambda: all(machine["up"] for machine in cluster.status()["machines"]))
        Counter(cluster.session("after")).run(20)


def test_the_last_master_goes_on_from_the_store_on_the_operators_word() -> None:
    with sw.local(2, 2, machines=2, masters=3) as cluster:
        counter = Counter(cluster.session())
        counter.run(20)
        counter.session.save()
        counter.run(20)
        missing = [kill(cluster, master.name) for master in cluster.nodes("master")[1:]]
        masters(cluster, "resume", "--others-are-stopped")
        expect_rollback_to(counter, 20)
        for master in missing:
            cluster.restart(master)
        await_three_voters(cluster)
        counter.run(20)


@pytest.mark.parametrize("disks", ["current", "old"])
def test_with_one_master_down_and_another_restarted_the_status_names_a_safe_command(disks, tmp_path) -> None:
    with sw.local(2, 2, machines=2, masters=3) as cluster:
        await_three_voters(cluster)
        counter, (down, *others) = Counter(cluster.session()), cluster.nodes("master")
        counter.run(20)
        counter.session.save()
        counter.run(20)
        for master in others:
            back_up(cluster, master.name, tmp_path / master.name)
        counter.run(20)
        kill(cluster, down.name)
        for master in [kill(cluster, it.name) for it in (others if disks == "old" else others[:1])]:
            if disks == "old":
                shutil.rmtree(master.data)
                shutil.copytree(tmp_path / master.name, master.data)
            cluster.restart(master)

        def advice(command: str) -> str:
            done = subprocess.run(
                [executable(), command, f"--data={cluster.data}"], capture_output=True, text=True
            )
            return done.stdout + done.stderr

        eventually(lambda: f"compare logs with {down.address}" in advice("masters"))
        assert "stepwise masters resume --others-are-stopped\n\nThat keeps the log" in advice("status")
        masters(cluster, "resume", "--others-are-stopped")
        if disks == "old":
            expect_rollback_to(counter, 20)
        counter.run(20)
        cluster.restart(down)
        await_three_voters(cluster)
        counter.run(20)
        assert len(counter.session.losses()) == (disks == "old")


def test_tasks_that_restart_for_a_new_cluster_are_not_taken_for_frozen() -> None:
    with sw.local(2, 4) as cluster:
        counter = Counter(cluster.session())
        counter.run(20)
        counter.session.save()
        counter.run(20)
        master = kill(cluster, cluster.leader().name)
        shutil.rmtree(master.data)
        cluster.restart(master)
        expect_rollback_to(counter, 20)
        log = master.log.read_text()
        assert "a task restarted" in log and "a task froze" not in log
