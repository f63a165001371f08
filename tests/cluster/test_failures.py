"""What a client sees when machines fail. Masters' disks are in test_masters.py, and cuts in tests/chaos."""

from __future__ import annotations

import os
import signal
import time

import numpy as np
import pytest
import signals
from probes import pids, send, state
from trainer import Trainer, state_after
from waiting import eventually

import stepwise as sw


def machine_of(cluster: sw.LocalCluster, task: str) -> sw.Node:
    nodes = {node.name: node for node in cluster.nodes()}
    return nodes[nodes[task].machine]


def is_up(cluster: sw.LocalCluster, name: str) -> bool:
    return next(machine["up"] for machine in cluster.status()["machines"] if machine["name"] == name)


def counter_on(session: sw.Session, task: str) -> sw.CompiledStep:
    """A step that counts in a variable named after the task that holds it."""
    g = sw.Graph()
    with g.place(task=task):
        count = g.variable(task, (), "int64")
    return session.compile(count, count.add(1))


@pytest.mark.parametrize("harm", [signal.SIGKILL, signal.SIGSTOP], ids=["killed", "frozen"])
@pytest.mark.parametrize("victim", ["task", "machine", "machine with a spare"])
def test_lost_compute_work_moves_and_costs_only_a_pause(victim, harm):
    has_spare = victim.endswith("spare")
    with sw.local(1, 2, machines=3, spares=int(has_spare)) as cluster, cluster.session() as session:
        trainer = Trainer(session)
        trainer.run(0, 10)
        if victim == "task":
            send(cluster, "compute-0", harm)
        else:
            signals.send_to_group(machine_of(cluster, "compute-0").pid, harm)
        trainer.run(10, 60)
        assert state(session) == state_after(60)
        assert not session.losses()
        if has_spare:
            assert not any(machine["spare"] for machine in cluster.status()["machines"])


def test_an_unreachable_shard_fails_only_the_steps_that_need_it():
    with sw.local(2, 1, machines=3, shard_grace=600) as cluster:
        needy, other = cluster.session(), cluster.session()
        away, near = counter_on(needy, "parameter-0"), counter_on(other, "parameter-1")
        away.run()
        machine = machine_of(cluster, "parameter-0")
        signals.send_to_group(machine.pid, signal.SIGSTOP)
        stuck = [away.submit(key=str(n)) for n in range(40)]
        assert [int(near.run().value) for _ in range(20)] == list(range(20))
        for future in stuck:
            error = future.exception(timeout=30)
            assert isinstance(error, sw.Unavailable) and "parameter-0" in str(error)

        signals.send_to_group(machine.pid, signal.SIGCONT)
        eventually(lambda: is_up(cluster, machine.name))
        assert needy.read("parameter-0") == 1
        assert [int(away.run(key=str(n)).value) for n in range(40)] == list(range(1, 41))
        assert not needy.losses()


def test_a_shard_past_its_grace_is_replaced_and_changes_nothing_when_it_wakes():
    with sw.local(3, 1, machines=4, shard_grace=1) as cluster:
        with cluster.session(run="night") as session:
            trainer = Trainer(session)
            trainer.run(0, 10)
            checkpoint = session.save()
            unsaved = trainer.run(10, 15)
            home = next(it for it in session.variables() if it.name == "table").homes[0]
            machine = machine_of(cluster, home)
            signals.send_to_group(machine.pid, signal.SIGSTOP)
            eventually(session.losses)

        # The run was never told, so its next session is.
        with cluster.session(run="night") as session:
            with pytest.raises(sw.StepsLost) as lost:
                Trainer(session).run(15, 16)
            assert (lost.value.steps, lost.value.keys) == (
                [r.step for r in unsaved],
                [r.key for r in unsaved],
            )
            assert lost.value.restored_step == checkpoint.step
            session.acknowledge(lost.value)
            trainer = Trainer(session)
            assert trainer.run(10, 12)[0].step > unsaved[-1].step

            signals.send_to_group(machine.pid, signal.SIGCONT)
            eventually(lambda: is_up(cluster, machine.name))
            trainer.run(12, 40)
            assert state(session) == state_after(40)
            assert len(session.losses()) == 1


def test_without_a_quorum_the_outcome_is_unknown_and_a_retry_applies_once():
    with sw.local(1, 1, masters=3) as cluster, cluster.session() as session:
        step = counter_on(session, "parameter-0")
        step.run()
        leader = cluster.leader()
        followers = [node for node in cluster.nodes("master") if node.name != leader.name]
        for node in followers:
            signals.send(node.pid, signal.SIGSTOP)
        error = step.submit(key="doubtful").exception(timeout=30)
        assert isinstance(error, sw.OutcomeUnknown) and error.key == "doubtful"
        for node in followers:
            signals.send(node.pid, signal.SIGCONT)
        assert step.run(key="doubtful").value == 1
        assert session.read("parameter-0") == 2


def test_a_night_that_loses_machines_and_masters_ends_with_the_bits_of_a_calm_one():
    with sw.local(3, 2, machines=5, masters=3, shard_grace=2) as cluster, cluster.session() as session:

        def shard_machine() -> sw.Node:
            return machine_of(cluster, next(it for it in session.variables() if it.name == "table").homes[0])

        def restart_all() -> None:
            for node in [*cluster.nodes("master"), *cluster.nodes("agent")]:
                cluster.restart(node)

        faults = {
            30: lambda: signals.send_to_group(machine_of(cluster, "compute-1").pid, signal.SIGSTOP),
            90: lambda: signals.send(cluster.leader().pid, signal.SIGSTOP),
            150: lambda: os.killpg(shard_machine().pid, signal.SIGKILL),
            220: restart_all,
            290: lambda: send(cluster, "compute-0", signal.SIGKILL),
        }

        def strike(index: int, _: sw.Result) -> None:
            faults.pop(index, lambda: None)()

        report = sw.fit(Trainer(session).step, 350, save_every=40, on_result=strike, progress=False)
        assert not faults and report.lost_steps > 0
        assert state(session) == state_after(350)


def test_a_step_that_outlasts_every_timeout_is_no_false_alarm():
    """The longest that anyone waits for something unreachable is 30 seconds."""
    g = sw.Graph()
    count = g.variable("count", (), "int64")
    with g.place(task="compute-0"):
        left = g.input("left", (None, 1), "float32") * np.ones((1, 512), "float32")
        total = (left @ np.ones((512, 512), "float32")).sum()
    with sw.local(1, 1, machines=2, masters=3, compute_speed=0.002) as cluster, cluster.session() as session:
        step = session.compile(total, count.add(1))
        before = pids(cluster), cluster.status()["workspaces"][0]["epoch"]
        rows, runs, start = 256, 0, time.monotonic()
        while (seconds := step.run({"left": np.ones((rows, 1), "float32")}).seconds) < 31:
            rows, runs = int(rows * (40 / seconds if seconds > 2 else 3)), runs + 1
            assert time.monotonic() < start + 400, "no step took long enough"
        assert (pids(cluster), cluster.status()["workspaces"][0]["epoch"]) == before
        assert session.read(count) == runs + 1
