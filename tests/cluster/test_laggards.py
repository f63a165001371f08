"""A machine whose replicas have a backup may die or freeze under load, and no epoch ends."""

import contextlib
import time
from collections import deque
from signal import SIGCONT, SIGKILL, SIGSTOP

import numpy as np
import pytest
import signals
from probes import bits, stalling, state
from waiting import eventually

import stepwise as sw

IN_FLIGHT = 16
COVERS = ["pairs", "backups"]


def compile_ranker(session, placer="cost"):
    g = sw.Graph()
    table = g.variable("table", (5000, 16), init=sw.init.uniform(-1, 1, seed=1), shards=2)
    weights = g.variable("weights", (16, 64), init=sw.init.normal(std=0.1, seed=2))
    counter, shift = g.variable("counter", (), "int64"), g.input("shift", (), "int64")

    def tower():
        ids = sw.random.integers((32,), 0, 5000, seed=3, counter=counter) + shift
        return sw.square(table[ids] @ weights - 1).mean()

    loss = sw.replicate(tower, 12)().mean()
    return session.compile(loss, [sw.optim.Adagrad(0.1).minimize(loss), counter.add(1)], placer=placer)


class Job:
    """Keeps the window full."""

    def __init__(self, cluster, session, **exchange):
        self.cluster, self.session, self.pending, self.losses = cluster, session, deque(), []
        self.step = compile_ranker(session, sw.Exchange(machines="all", **exchange))

    def run(self, steps=IN_FLIGHT):
        for _ in range(steps):
            while len(self.pending) <= IN_FLIGHT:
                self.pending.append(self.step.submit({"shift": 0}))
            self.losses.append(self.pending.popleft().result().value)

    def until(self, condition):
        return eventually(lambda: self.run() or condition(), interval=0)

    def workspace(self):
        return self.session.status()["workspaces"][0]

    def backups(self):
        return {it["machine"]: it for it in self.workspace()["backups"]}

    def covered_machine(self):
        """Also waits until the first launches, which may leave machines out, are long past."""
        return self.until(lambda: [name for name, it in self.backups().items() if it["steps"] > 200])[-1]

    def processes(self, machine, roles=("agent", "compute")):
        return [it.pid for it in self.cluster.nodes() if it.machine == machine and it.role in roles]

    def machine(self, name):
        return next(it for it in self.session.status()["machines"] if it["name"] == name)

    def check(self):
        self.losses += [it.result().value for it in self.pending]
        with sw.serial() as serial:
            step = compile_ranker(serial)
            assert bits(np.array(self.losses)) == bits(
                np.array([step.run({"shift": 0}).value for _ in self.losses])
            )
            assert state(self.session) == state(serial)


@contextlib.contextmanager
def training(**exchange):
    with sw.local(2, 6, machines=8) as cluster, cluster.session() as session:
        job = Job(cluster, session, **exchange)
        yield job
        job.check()


@contextlib.contextmanager
def frozen(pids):
    try:
        for pid in pids:
            signals.send(pid, SIGSTOP)
        yield
    finally:
        for pid in pids:
            signals.send(pid, SIGCONT)


@pytest.mark.parametrize("roles", [("agent", "compute"), ("compute",)], ids=["machine", "task"])
@pytest.mark.parametrize("cover", COVERS)
def test_a_death_ends_no_epoch_and_a_new_plan_follows(cover, roles):
    with training(form="striped", cover=cover) as job:
        victim = job.covered_machine()
        epoch, plans = job.workspace()["epoch"], job.session.status()["load"]["plans"]
        for pid in job.processes(victim, roles):
            with contextlib.suppress(ProcessLookupError):
                signals.send(pid, SIGKILL)
        job.until(lambda: job.session.status()["load"]["plans"] > plans and job.workspace()["plans"] == 1)
        job.run(100)
        assert job.workspace()["epoch"] == epoch


@pytest.mark.parametrize("roles", [("agent", "compute"), ("compute",)], ids=["machine", "task"])
@pytest.mark.parametrize("cover", COVERS)
def test_steps_and_saves_go_on_beside_a_frozen_machine_and_it_wakes_to_the_same_epoch(cover, roles):
    with training(form="striped", cover=cover) as job:
        victim = job.covered_machine()
        epoch, before = job.workspace()["epoch"], job.backups()[victim]["from_backups"]
        with frozen(job.processes(victim, roles)):
            job.run(50)
            job.session.save()
            job.until(
                lambda: not job.machine(victim)["in_use"] or job.backups()[victim]["from_backups"] > before
            )
            job.until(
                lambda: not all(task["up"] for task in job.machine(victim)["tasks"]) or "agent" not in roles
            )
        # Pairs may leave one of the machines idle.
        job.until(lambda: (it := job.machine(victim))["up"] and (it["in_use"] or cover == "pairs"))
        job.run(100)
        assert job.workspace()["epoch"] == epoch


@pytest.mark.parametrize("form", ["flat", "nested"])
def test_owners_freeze_and_die_in_turn_and_no_epoch_ends(form):
    with training(form=form, cover="backups", owners=4) as job:
        job.covered_machine()
        epoch, machines = (
            job.workspace()["epoch"],
            sorted({it.machine for it in job.cluster.nodes("compute")}),
        )
        for victim in machines:
            with frozen(job.processes(victim)):
                job.run(3 * IN_FLIGHT)
            job.run(3 * IN_FLIGHT)
        for victim in machines[:3]:
            plans = job.session.status()["load"]["plans"]
            for pid in job.processes(victim):
                with contextlib.suppress(ProcessLookupError):
                    signals.send(pid, SIGKILL)
            job.until(
                lambda it=plans: job.session.status()["load"]["plans"] > it and job.workspace()["plans"] == 1
            )
            job.run(100)
        assert job.workspace()["epoch"] == epoch


@pytest.mark.parametrize("form", ["direct", "flat"])
@pytest.mark.parametrize("cover", COVERS)
def test_bad_and_cancelled_steps_leave_no_trace_among_machines_that_keep_stalling(cover, form):
    with training(form=form, cover=cover, owners=2) as job:
        job.covered_machine()
        with stalling(job.cluster):
            for _ in range(20):
                job.run(20)
                bad, cancelled = job.step.submit({"shift": 5000}), job.step.submit({"shift": -5000})
                cancelled.cancel()
                job.run(IN_FLIGHT + 1)
                assert isinstance(bad.exception(), sw.StepFailed)
        job.until(lambda: any(it["from_backups"] for it in job.backups().values()))


def test_the_steps_start_again_when_every_machine_of_a_part_has_died():
    with training(form="striped", cover="pairs") as job:
        job.covered_machine()
        epoch, machines = job.workspace()["epoch"], {it.machine for it in job.cluster.nodes("compute")}
        victims = [pid for machine in sorted(machines)[1:] for pid in job.processes(machine, ["agent"])]
        with frozen(victims):
            # All the earlier steps may have ended by now.
            job.pending.append(job.step.submit({"shift": 0}))
            eventually(lambda: job.workspace()["pending"] or job.workspace()["epoch"] > epoch)
            for pid in victims:
                signals.send(pid, SIGKILL)
        job.run(100)
        assert job.workspace()["epoch"] > epoch


def test_a_step_whose_guests_take_their_hosts_memory_goes_on_without_backups():
    """Each tower takes about 50 MiB until the others have come, which the planner cannot know."""
    limits = {"compute_memory": "64MiB", "parameter_memory": "16MiB"}
    with sw.local(1, 4, machines=5, **limits) as cluster, cluster.session() as session:
        g = sw.Graph()
        w, rows = (
            g.variable("w", (8, 4096), init=sw.init.normal(std=0.1, seed=1)),
            g.input("rows", (), "int64"),
        )

        def tower(x):
            h = sw.tanh(sw.repeat(x, rows, axis=0) @ w)
            return sw.square(h - sw.all_mean(h.mean(axis=0)) * 0.5).mean()

        loss, x = sw.replicate(tower, 4)(g.input("x", (4, 8))).mean(), np.ones((4, 8), "float32")
        placer = sw.Exchange(form="flat", machines="all", cover="backups")
        step = session.compile(loss, sw.optim.Adam(0.01).minimize(loss), placer=placer)
        for _ in range(20):
            step.run({"x": x, "rows": 3})
        machines = {it.machine for it in cluster.nodes("compute")}
        agents = [it.pid for it in cluster.nodes("agent") if it.machine in machines]
        for agent in agents * 4:
            with frozen([agent]):
                result = step.submit({"x": x, "rows": 800})
                time.sleep(0.15)
            result.result(30)
        assert session.status()["workspaces"][0]["epoch"] <= 3
        assert "Backups:" not in str(step.explain())
