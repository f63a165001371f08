"""The cluster measures its plans, and changes them with no change in results."""

import contextlib
import os
import re
import signal
import threading
import time
from collections import deque

import pytest
import signals
from probes import state, task_status
from trainer import Trainer, state_after

import stepwise as sw
from stepwise.bench import Options
from stepwise.bench.larkspur import Ranker

PATIENCE_SECONDS = 90


class Run:
    """Keeps steps in flight."""

    def __init__(self, session, **model):
        self.trainer, self.batches, self.pending = Trainer(session, **model), 0, deque()

    def until(self, condition):
        deadline = time.monotonic() + PATIENCE_SECONDS
        while not condition(self.trainer.step.explain()):
            assert time.monotonic() < deadline, self.trainer.step.explain()
            self.pending += self.trainer.submit(self.batches, self.batches + 16)
            self.batches += 16
            while len(self.pending) > 16:
                self.pending.popleft().result()

    def check(self, session):
        assert self.pending[-1].result().step == self.batches
        assert session.losses() == []
        assert state(session) == state_after(self.batches)


@contextlib.contextmanager
def slowed(nodes, stopped=0.1, running=0.005):
    """Stops processes for 100 ms at a time, which is too short for them to seem frozen."""
    over = threading.Event()

    def throttle():
        while not over.is_set():
            for number, seconds in [(signal.SIGSTOP, stopped), (signal.SIGCONT, running)]:
                for node in nodes:
                    os.kill(node.pid, number)
                time.sleep(seconds)

    thread = threading.Thread(target=throttle)
    thread.start()
    try:
        yield
    finally:
        over.set()
        thread.join()


def test_estimates_give_way_to_measurements_and_a_users_trace_still_gets_through():
    with sw.local(3, 3, machines=3) as cluster, cluster.session() as session:
        run = Run(session)
        assert "from estimated costs" in run.trainer.step.explain()
        traces = [session.trace(2)]

        def is_measured(text):
            if traces[-1].done() and len(traces) < 20:
                traces.append(session.trace(2))
            return "from measured costs" in text and len(traces) == 20 and traces[-1].done()

        run.until(is_measured)
        assert all("critical path" in str(trace.result()) for trace in traces)
        assert "on one host" in run.trainer.step.explain()
        run.check(session)


@pytest.mark.parametrize(("roles", "spares"), [(["agent", "compute"], 1), (["agent"], 0), (["compute"], 0)])
def test_work_leaves_a_machine_that_stays_slow(roles, spares):
    with sw.local(3, 3, machines=6, spares=spares) as cluster, cluster.session() as session:
        run, nodes = Run(session), cluster.nodes()
        run.until(lambda text: "compute-1" in text and run.batches > 100)
        victim = next(node for node in nodes if node.name == "compute-1")
        with slowed([node for node in nodes if node.machine == victim.machine and node.role in roles]):
            run.until(lambda text: "compute-1" not in text)
        assert ("compute-3" in run.trainer.step.explain()) == bool(spares)
        assert task_status(cluster, "compute-1")["pid"] == victim.pid
        run.check(session)


def test_a_machine_at_a_third_of_its_speed_hands_replicas_on_and_gets_them_back_in_one_epoch():
    def training(session):
        g = sw.Graph()
        weights = g.variable("weights", (256, 256), init=sw.init.normal(std=0.05))
        tower = sw.replicate(lambda: sw.square(sw.random.normal((1024, 256), seed=1) @ weights).mean(), 32)
        loss = tower().mean()
        return session.compile(loss, sw.optim.SGD(0.1).minimize(loss))

    def train_until(condition):
        deadline = time.monotonic() + PATIENCE_SECONDS
        while True:
            found = re.search(rf"{victim.machine} ran at .* has (\d+) of", step.explain())
            if condition(int(found[1]) if found else None):
                return
            assert time.monotonic() < deadline, step.explain()
            losses.extend(it.result().value for it in [step.submit() for _ in range(4)])

    with sw.local(1, 4, machines=5) as cluster, cluster.session() as session:
        step, nodes = training(session), cluster.nodes()
        victim, losses = next(node for node in nodes if node.name == "compute-1"), [step.run().value]
        epoch = session.status()["workspaces"][0]["epoch"]
        with slowed([victim], stopped=0.004, running=0.002):
            train_until(lambda share: share is not None and share <= 5)
        train_until(lambda share: share is None)
        assert session.status()["workspaces"][0]["epoch"] == epoch
    serial = training(sw.serial())
    assert losses == [serial.run().value for _ in losses]


def test_a_slow_parameter_machine_hands_over_to_its_standbys_and_is_taken_back():
    def homes():
        return {home for info in session.variables() for home in info.homes}

    with sw.local(3, 3, machines=6) as cluster, cluster.session() as session:
        run, nodes = Run(session, copies=2), cluster.nodes()
        run.until(lambda _: run.batches > 100)
        victim = next(node for node in nodes if node.name == "parameter-1")
        assert victim.name in homes()
        with slowed([node for node in nodes if node.machine == victim.machine]):
            run.until(lambda _: victim.name not in homes())
            assert (
                "late"
                in next(m for m in cluster.status()["machines"] if m["name"] == victim.machine)["avoided"]
            )
        run.until(lambda _: victim.name in homes())
        run.check(session)


def test_a_machine_that_keeps_stalling_soon_stops_holding_steps_up():
    def status():
        return next(it for it in cluster.status()["machines"] if it["name"] == victim.machine)

    with sw.local(3, 3, machines=6) as cluster, cluster.session() as session:
        run = Run(session)
        run.until(lambda text: "compute-1" in text and run.batches > 100)
        victim = next(node for node in cluster.nodes() if node.name == "compute-1")
        agent = next(node for node in cluster.nodes("agent") if node.name == victim.machine)
        for _ in range(3):
            run.until(lambda text: "compute-1" in text or status()["avoided"])
            signals.send_to_group(agent.pid, signal.SIGSTOP)
            try:
                end = time.monotonic() + 1.2
                run.until(lambda _, end=end: time.monotonic() > end)
            finally:
                signals.send_to_group(agent.pid, signal.SIGCONT)
        run.until(lambda text: f"It leaves out {victim.machine}, because it or one of its links kept" in text)
        assert "compute-1" not in run.trainer.step.explain()
        run.check(session)


def test_a_new_leader_takes_back_a_machine_that_the_last_one_left_out():
    def train_until(condition):
        deadline = time.monotonic() + PATIENCE_SECONDS
        while not condition(step.explain()):
            assert time.monotonic() < deadline, step.explain()
            step.run()

    # A plan of this size is repaired by the next leader, which does not know why a machine is idle.
    with sw.local(2, 47, machines=7, masters=3) as cluster, cluster.session() as session:
        job = Ranker(Options(shard_mb=1), shards=2).client(towers=47)
        step, nodes = session.compile(job.fetch, job.updates), cluster.nodes()
        train_until(lambda text: "47 replicas on 47 tasks" in text)
        victim = next(node for node in nodes if node.name == "compute-46")
        with slowed([node for node in nodes if node.machine == victim.machine]):
            train_until(lambda text: f"It leaves out {victim.machine}" in text)
        os.kill(cluster.leader().pid, signal.SIGKILL)
        train_until(lambda text: "47 replicas on 47 tasks" in text)
