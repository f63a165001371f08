"""Tasks and machines that die, freeze, come back and join, while steps are in flight."""

import os
import signal
import subprocess
import time

import pytest
import signals
from probes import pids, send, state, task_status
from trainer import Trainer, state_after
from waiting import eventually

import stepwise as sw
from stepwise._local import executable


def machine_of(cluster, task):
    """The processes of the machine that a task is on, its agent first."""
    nodes = cluster.nodes()
    machine = next(node.machine for node in nodes if node.name == task)
    return sorted((node for node in nodes if node.machine == machine), key=lambda node: node.role != "agent")


def signal_all(nodes, number):
    for node in nodes:
        signals.send(node.pid, number)


def train_through(session, fault, batches=600):
    """Runs `fault` with steps in flight. Its cost may only be time."""
    trainer = Trainer(session)
    futures = trainer.submit(0, batches // 2)
    futures[20].result()
    fault()
    futures += trainer.submit(batches // 2, batches)
    assert [future.result().step for future in futures] == list(range(1, batches + 1))
    assert session.losses() == []
    assert state(session) == state_after(batches)


@pytest.mark.parametrize("harm", [signal.SIGKILL, signal.SIGSTOP])
def test_a_compute_task_that_dies_or_freezes_is_replaced(harm):
    with sw.local(3, 3, machines=2) as cluster, cluster.session() as session:
        before = pids(cluster)["compute-1"]
        train_through(session, lambda: signals.send(before, harm))
        eventually(lambda: task_status(cluster, "compute-1")["pid"] != before)


@pytest.mark.parametrize("spares", [0, 1])
def test_a_dead_compute_machines_work_goes_to_a_spare_or_to_the_survivors(spares):
    with sw.local(3, 3, machines=6, spares=spares) as cluster, cluster.session() as session:
        agent = machine_of(cluster, "compute-1")[0]
        train_through(session, lambda: os.kill(agent.pid, signal.SIGKILL))
        assert not any(machine["spare"] for machine in cluster.status()["machines"])


def test_a_frozen_compute_machine_is_left_behind_and_harms_nothing_when_it_wakes():
    with sw.local(3, 3, machines=6) as cluster, cluster.session() as session:
        frozen = machine_of(cluster, "compute-1")
        try:
            train_through(session, lambda: signal_all(frozen, signal.SIGSTOP))
        finally:
            signal_all(frozen, signal.SIGCONT)
        trainer = Trainer(session)
        trainer.run(600, 700)
        eventually(lambda: task_status(cluster, "compute-1")["up"])
        trainer.run(700, 800)
        assert state(session) == state_after(800)


@pytest.mark.parametrize("whole_machine", [False, True])
def test_a_frozen_shard_fails_only_the_steps_that_need_it_and_loses_none(whole_machine):
    with sw.local(3, 3, machines=6) as cluster, cluster.session() as session, cluster.session() as other:
        g = sw.Graph()
        with g.place(task="parameter-0"):
            aside = g.variable("aside", (), "int64")
        elsewhere = other.compile({}, [aside.add(1)])
        trainer = Trainer(session)
        trainer.run(0, 20)
        frozen = machine_of(cluster, "parameter-1")[0 if whole_machine else 1 :]
        signal_all(frozen, signal.SIGSTOP)
        try:
            began, futures = time.monotonic(), trainer.submit(20, 60)
            elsewhere.run()
            for future in futures:
                with pytest.raises(sw.Unavailable):
                    future.result()
            assert time.monotonic() - began < 30
            assert "parameter-1" in str(futures[0].exception())
        finally:
            signal_all(frozen, signal.SIGCONT)
        trainer.run(20, 60)
        assert session.losses() == []
        session.drop(aside)
        assert state(session) == state_after(60)


def test_a_parameter_machine_that_restarts_rolls_back_to_the_checkpoint():
    with sw.local(3, 3, machines=6) as cluster, cluster.session() as session:
        trainer = Trainer(session)
        trainer.run(0, 10)
        checkpoint = session.save()
        trainer.run(10, 15)
        agent = machine_of(cluster, "parameter-1")[0].name
        send(cluster, agent, signal.SIGKILL)
        cluster.restart(agent, wait=True)
        trainer.replays_lost_batches(checkpoint, range(10, 15))


def test_a_compiled_step_comes_to_use_a_machine_that_joins():
    with sw.local(1, 1) as cluster, cluster.session() as session:
        g = sw.Graph()
        x = g.variable("x", (1024, 256), init=sw.init.uniform(-1, 1))
        w = g.variable("w", (256, 256), init=sw.init.uniform(-0.1, 0.1))
        step = session.compile(sw.replicate(lambda x: sw.tanh(x @ w @ w @ w) @ w, 4)(x).sum())
        first = step.run().value
        machine = cluster.add_machine(compute_tasks=3).machine

        def is_used():
            assert step.run().value == first
            joined = next(m for m in cluster.status()["machines"] if m["name"] == machine)
            return any(task["busy_seconds"] > 0 for task in joined["tasks"])

        eventually(is_used)


def test_a_machine_that_is_known_by_a_name_is_found():
    with sw.local(2, 0) as cluster, cluster.session() as session:
        flags = [f"--join={cluster.address}", "--name=named", "--compute-tasks=1", "--advertise=localhost"]
        with subprocess.Popen([executable(), "agent", *flags]) as agent:
            try:
                eventually(lambda: len(cluster.status()["machines"]) == 2)
                g = sw.Graph()
                count = g.variable("count", (), "int64", init=20)
                with g.place(task="named-compute-0"):
                    doubled = count * 2
                assert session.compile(doubled).run().value == 40
            finally:
                agent.kill()


def test_a_cluster_that_is_to_have_no_parameter_tasks_keeps_variables_on_compute_tasks():
    with sw.local(0, 2) as cluster, cluster.session() as session:
        Trainer(session).run(0, 2)
        assert state(session) == state_after(2)
