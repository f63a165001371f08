"""Second copies, moves and drains: all of them may cost time, and none a step."""

import contextlib
import json
import os
import signal
import subprocess
import threading
from concurrent.futures import ThreadPoolExecutor

import pytest
import signals
from probes import state
from trainer import Trainer, state_after
from waiting import eventually

import stepwise as sw
from harness import inject
from harness.cluster import running
from stepwise._local import executable
from stepwise._session import control


def machine_of(cluster, task):
    return next(node.machine for node in cluster.nodes() if node.name == task)


def signal_machine(cluster, machine, number):
    nodes = [node for node in cluster.nodes() if node.machine == machine]
    for node in nodes:
        with contextlib.suppress(ProcessLookupError):
            signals.send(node.pid, number)
    return nodes


def variable(session, name):
    return next(info for info in session.variables() if info.name == name)


def holders(session, name="table", shard=1):
    info = variable(session, name)
    return [info.homes[shard], *info.standbys[shard]]


def is_protected(cluster, session):
    """Whether every shard is on two machines that are up, and no more."""
    up = {task["name"]: m["name"] for m in cluster.status()["machines"] for task in m["tasks"] if task["up"]}
    return all(
        len(standbys) == 1 and len({up.get(home), up.get(standbys[0])} - {None}) == 2
        for info in session.variables()
        for home, standbys in zip(info.homes, info.standbys, strict=True)
    )


@contextlib.contextmanager
def training(session, **model):
    """Keeps steps in flight all through the block, and then holds them to the serial run."""
    trainer, stop, steps = Trainer(session, **model), threading.Event(), []
    steps += trainer.run(0, 16)

    def train():
        while not stop.wait(0.01):
            steps.extend(trainer.run(len(steps), len(steps) + 16))

    with ThreadPoolExecutor(1) as thread:
        trained = thread.submit(train)
        try:
            yield
        finally:
            stop.set()
        trained.result()
    steps += trainer.run(len(steps), len(steps) + 16)
    assert [result.step for result in steps] == list(range(1, len(steps) + 1))
    assert session.losses() == []
    assert state(session) == state_after(len(steps))


@pytest.mark.parametrize("harm", [signal.SIGKILL, signal.SIGSTOP])
def test_both_of_a_shards_first_machines_can_go_one_after_the_other(harm):
    with sw.local(4, 1, machines=5, spares=1) as cluster, cluster.session() as session:
        struck = []
        try:
            with training(session, copies=2):
                assert is_protected(cluster, session)
                for task in holders(session):
                    struck += signal_machine(cluster, machine_of(cluster, task), harm)
                    eventually(
                        lambda task=task: task not in holders(session) and is_protected(cluster, session)
                    )
        finally:
            for node in struck if harm == signal.SIGSTOP else ():
                signals.send(node.pid, signal.SIGCONT)


def test_a_stale_copy_that_wakes_does_not_stand_in_for_the_live_ones():
    with sw.local(3, 1, machines=4) as cluster, cluster.session() as session:
        trainer = Trainer(session, copies=2)
        trainer.run(0, 10)
        checkpoint = session.save()
        trainer.run(10, 15)
        asleep = signal_machine(cluster, machine_of(cluster, holders(session)[0]), signal.SIGSTOP)
        try:
            trainer.run(15, 20)
            eventually(lambda: is_protected(cluster, session))
            machines = [machine_of(cluster, task) for task in holders(session)]
            agents = [node for node in cluster.nodes("agent") if node.name in machines]
            for agent in agents:
                os.kill(agent.pid, signal.SIGKILL)
        finally:
            for node in asleep:
                signals.send(node.pid, signal.SIGCONT)
        for machine in machines:
            cluster.restart(machine, wait=True)
        trainer.replays_lost_batches(checkpoint, range(10, 20))


def test_a_variable_gains_a_copy_when_a_later_graph_asks_for_one():
    with sw.local(3, 1, machines=4) as cluster, cluster.session() as session, training(session):
        Trainer(session, copies=2)
        eventually(lambda: is_protected(cluster, session))
        signal_machine(cluster, machine_of(cluster, holders(session)[0]), signal.SIGKILL)


def test_a_move_whose_only_target_is_down_is_unavailable(tmp_path):
    with running(tmp_path, [(1, 1), (1, 1)]) as cluster, cluster.session("moved") as session:
        session.compile(updates=sw.Graph().variable("v", (4,)).add(1)).run()
        [home] = session.variables()[0].homes
        inject.kill([it for it in cluster.machines if not home.startswith(it.name)])
        eventually(lambda: not all(it["up"] for it in cluster.ask_status()["machines"]))
        with pytest.raises(sw.Unavailable, match="cannot be reached"):
            session.move("v")


def test_two_copies_need_two_machines():
    with sw.local(2, 1) as cluster, pytest.raises(sw.PlacementError, match="never share a machine"):
        Trainer(cluster.session(), copies=2)
    with pytest.raises(sw.GraphError, match="copies"):
        sw.Graph().variable("x", (), copies=3)


def test_a_move_says_so_if_its_variable_is_dropped_as_it_ends(monkeypatch):
    with sw.local(2, 1, machines=2) as cluster, cluster.session() as session, cluster.session() as other:
        session.write(sw.Graph().variable("x", ()), 1)
        move = control.move
        monkeypatch.setattr(control, "move", lambda *arguments: (move(*arguments), other.drop("x")))
        with pytest.raises(sw.OutcomeUnknown, match=r"move was accepted.*no longer has a shard 0 of 'x'"):
            session.move("x", to="parameter-1")


@pytest.mark.parametrize("copies", [1, 2])
def test_a_shard_moves_with_its_optimizers_state_during_training_and_saves(copies):
    with (
        sw.local(6, 1, machines=4) as cluster,
        cluster.session() as session,
        training(session, copies=copies),
    ):
        for number in range(6):
            saving = session.start_save()
            assert session.move("table", 1, to=f"parameter-{number}") == f"parameter-{number}"
            saving.result()
            assert holders(session, "table/adagrad")[0] == f"parameter-{number}"
            eventually(lambda: len(holders(session)) == copies)
            assert len({machine_of(cluster, task) for task in holders(session)}) == copies
        command = [executable(), "move", "default", "table", "1", f"--connect={cluster.address}", "--json"]
        moved = json.loads(subprocess.check_output(command))
        assert moved["from"] == "parameter-5" != moved["to"] == holders(session)[0]
        for shard, to in ((3, None), (0, "nowhere")):
            with pytest.raises(sw.InvalidRequest):
                session.move("table", shard, to=to)


@pytest.mark.parametrize("copies", [1, 2])
def test_a_drained_machine_can_be_stopped_and_an_undrained_one_is_used_again(copies):
    cluster = sw.local(3, 2, machines=5, tls=True)
    with cluster, cluster.session() as session, training(session, copies=copies):
        task = holders(session)[0]
        machines = [machine_of(cluster, task), machine_of(cluster, "compute-0")]
        with pytest.raises(sw.Denied):
            sw.drain(cluster.address, machines[0], credentials=cluster.credentials)
        assert cluster.drain(machines[0])
        subprocess.run([executable(), "drain", machines[1], f"--data={cluster.data}"], check=True)
        assert copies == 1 or is_protected(cluster, session)
        for machine in machines:
            signal_machine(cluster, machine, signal.SIGKILL)
        cluster.restart(machines[0], wait=True)
        with pytest.raises(sw.Unavailable, match="drained"):
            session.move("table", 1, to=task)
        cluster.drain(machines[0], undo=True)
        assert session.move("table", 1, to=machines[0]) == task


@pytest.mark.parametrize("harm", [signal.SIGKILL, signal.SIGSTOP])
def test_a_whole_zone_can_go(harm):
    with sw.local(6, 3, machines=9, zones=3) as cluster, cluster.session() as session:
        machines, struck = cluster.status()["machines"], []
        zone_of = {task["name"]: machine["zone"] for machine in machines for task in machine["tasks"]}
        try:
            with training(session, copies=2):
                for info in session.variables():
                    for home, [standby] in zip(info.homes, info.standbys, strict=True):
                        assert zone_of[home] != zone_of[standby]
                zone = zone_of[holders(session)[0]]
                for machine in (machine for machine in machines if machine["zone"] == zone):
                    struck += signal_machine(cluster, machine["name"], harm)
                eventually(lambda: zone not in map(zone_of.get, holders(session)))
                eventually(lambda: is_protected(cluster, session))
                assert len({zone_of[task] for task in holders(session)}) == 2
        finally:
            for node in struck if harm == signal.SIGSTOP else ():
                signals.send(node.pid, signal.SIGCONT)


def test_a_copy_that_was_left_behind_catches_up_on_only_the_rows_that_changed():
    def received():
        return next(it["received_bytes"] for it in cluster.status()["machines"] if it["name"] == machine)

    rows = 400_000
    with sw.local(2, 0, machines=2) as cluster, cluster.session() as session:
        trainer = Trainer(session, rows=rows, copies=2)
        trainer.run(0, 10)
        before = holders(session)
        machine = machine_of(cluster, before[0])
        asleep = signal_machine(cluster, machine, signal.SIGSTOP)
        try:
            trainer.run(10, 20)
            assert holders(session) == before[1:]
        finally:
            for node in asleep:
                signals.send(node.pid, signal.SIGCONT)
        eventually(lambda: holders(session) == before and is_protected(cluster, session))
        signal_machine(cluster, machine_of(cluster, before[1]), signal.SIGKILL)
        trainer.run(20, 30)
        assert session.losses() == []
        assert state(session) == state_after(30, rows=rows)
        assert received() < rows * 16 * 4 / 10


def test_a_variable_has_the_most_copies_that_its_graph_has_asked_for():
    with sw.local(2, 1, machines=3) as cluster:
        g = sw.Graph()
        items = g.variable("items", (100, 4), init=1, copies=2)
        g.variable("items/adagrad", items.shape, init=0.1, trainable=False)
        assert g.variable("items", (100, 4), init=1).copies == 2
        session = cluster.session()
        session.compile(updates=sw.optim.Adagrad().minimize(items.sum())).run()
        assert {it.name: len(it.standbys[0]) for it in session.variables()} == {
            "items": 1,
            "items/adagrad": 1,
        }
