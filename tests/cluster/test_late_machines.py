"""Steps go on while a machine with replicas is frozen, and give the bits that they would have."""

import collections
import contextlib
import signal
import threading
import time

import numpy as np
import pytest
import signals
from probes import bits, state
from waiting import eventually

import stepwise as sw

PARAMETER_MACHINES, COMPUTE_MACHINES, IN_FLIGHT, STEPS_A_FREEZE = 2, 8, 16, 40


def ranker(session, replicas, **how):
    g = sw.Graph()
    counter = g.variable("counter", (), "int64")
    table = g.variable("table", (5000, 8), init=sw.init.uniform(-1, 1, seed=1), shards=4)
    layer = sw.nn.Linear(g, "layer", 4 * 8, 1)

    def tower():
        # Squares make a few rows far busier than the rest.
        ids = (sw.square(sw.random.uniform((16, 4), seed=2, counter=counter)) * 4999).astype("int64")
        return sw.square(layer(table[ids].reshape(-1, 4 * 8)) - 1).mean()

    loss = sw.replicate(tower, replicas)().mean()
    return session.compile(loss, [sw.optim.Adagrad(0.1).minimize(loss), counter.add(1)], **how)


@pytest.mark.parametrize("form", ["striped", "flat"])
@pytest.mark.parametrize("cover", ["pairs", "backups"])
def test_each_machine_is_frozen_in_turn_and_training_equals_the_serial_run(form, cover):
    machines = PARAMETER_MACHINES + COMPUTE_MACHINES
    replicas = COMPUTE_MACHINES if cover == "pairs" else 2 * COMPUTE_MACHINES
    with sw.local(2 * PARAMETER_MACHINES, 2 * COMPUTE_MACHINES, machines=machines) as cluster:
        session, processes = cluster.session("w"), collections.defaultdict(list)
        for node in cluster.nodes():
            processes[node.machine].append(node.pid)
        owners = {"owners": 2} if form == "flat" else {}
        step = ranker(session, replicas, placer=sw.Exchange(form=form, cover=cover, **owners))
        running, losses = collections.deque(step.submit() for _ in range(IN_FLIGHT)), []

        def train():
            for _ in range(STEPS_A_FREEZE):
                running.append(step.submit())
                losses.append(running.popleft().result().value)

        def tallies():
            return cluster.status()["workspaces"][0]["backups"]

        train()
        covered = [it["machine"] for it in eventually(tallies)]
        for machine in covered:
            for number in signal.SIGSTOP, signal.SIGCONT:
                for pid in processes[machine]:
                    signals.send(pid, number)
                train()
        losses += [it.result().value for it in running]
        eventually(lambda: sum(it["from_backups"] for it in tallies()))
        status, explanation = cluster.status()["workspaces"][0], step.explain()
        assert len(status["owners"]) == owners.get("owners", 0)
        backed = [it for it in status["backups"] if it["hosts"]]
        assert backed
        for it in backed:
            assert f"{it['machine']} is backed up by {it['hosts'][0]}" in explanation
        assert "% of its work itself" in explanation
        trained = state(session)
    with sw.serial() as serial:
        step = ranker(serial, replicas)
        assert list(map(bits, losses)) == [bits(step.run().value) for _ in losses]
        assert trained == state(serial)


@contextlib.contextmanager
def stalling(pid):
    """Stops a process for three quarters of the time, in spells too short to make it a straggler."""
    done = threading.Event()

    def stall():
        while not done.wait(0.002):
            signals.send(pid, signal.SIGSTOP)
            time.sleep(0.006)
            signals.send(pid, signal.SIGCONT)

    thread = threading.Thread(target=stall)
    thread.start()
    try:
        yield
    finally:
        done.set()
        thread.join()


@pytest.mark.parametrize(("role", "cover"), [("owner", "none"), ("owner", "backups"), ("holder", "none")])
def test_a_machine_that_steps_keep_waiting_for_loses_its_role(role, cover):
    with sw.local(4, COMPUTE_MACHINES, machines=4 + COMPUTE_MACHINES) as cluster:
        session = cluster.session("w")
        step = ranker(session, COMPUTE_MACHINES, placer=sw.Exchange(form="flat", owners=3, cover=cover))
        running, losses = collections.deque(step.submit() for _ in range(IN_FLIGHT)), []

        def train_and_list():
            for _ in range(STEPS_A_FREEZE):
                running.append(step.submit())
                losses.append(running.popleft().result().value)
            status = cluster.status()
            holders = [it["name"] for it in status["machines"] if any(t["shard_bytes"] for t in it["tasks"])]
            return holders if role == "holder" else status["workspaces"][0]["owners"]

        late = train_and_list()[-1]
        [agent] = [it.pid for it in cluster.nodes() if (it.machine, it.role) == (late, "agent")]
        with stalling(agent):
            eventually(lambda: late not in train_and_list(), interval=0)
        losses += [it.result().value for it in running]
        trained = state(session)
    with sw.serial() as serial:
        step = ranker(serial, COMPUTE_MACHINES)
        assert list(map(bits, losses)) == [bits(step.run().value) for _ in losses]
        assert trained == state(serial)


@pytest.mark.parametrize("pauses", [[1.5], [0.15] * 40], ids=["frozen", "stalling"])
def test_a_step_is_not_blamed_for_the_memory_of_a_late_machine(pauses):
    def compile_step(session):
        """Each of its towers needs most of a task's memory."""
        g = sw.Graph()
        w = g.variable("w", (8, 4096), init=sw.init.normal(std=0.1, seed=1))
        towers = sw.replicate(lambda x: sw.square(sw.tanh(x @ w) - 1).mean(axis=1), 4)
        loss = towers(g.input("x", (None, 8))).mean()
        return session.compile(loss, sw.optim.Adam(0.01).minimize(loss), placer="wide")

    feeds, limits = (
        {"x": np.ones((4000, 8), "float32")},
        {"compute_memory": "64MiB", "parameter_memory": "16MiB"},
    )
    with sw.local(1, 4, machines=5, **limits) as cluster, cluster.session() as session:
        step = compile_step(session)
        losses = [step.run(feeds).value for _ in range(6)]
        machine = cluster.nodes("compute")[1].machine
        agent, over = (
            next(it.pid for it in cluster.nodes("agent") if it.machine == machine),
            threading.Event(),
        )

        def stall():
            for seconds in pauses:
                signals.send(agent, signal.SIGSTOP)
                over.wait(seconds)
                signals.send(agent, signal.SIGCONT)
                over.wait(0.01)

        (thread := threading.Thread(target=stall)).start()
        try:
            while thread.is_alive():
                with contextlib.suppress(sw.Unavailable, sw.PlacementError):
                    losses.append(step.run(feeds).value)
        finally:
            over.set()
            thread.join()
    serial = compile_step(sw.serial())
    assert losses == [serial.run(feeds).value for _ in losses]
