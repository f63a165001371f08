"""Users who share a cluster, and clients who share a workspace."""

from __future__ import annotations

import contextlib
import itertools
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
import signals
from probes import state
from trainer import Trainer, state_after
from waiting import eventually

import stepwise as sw

MIB = 1 << 20
FOREVER = 2**62


@pytest.fixture(scope="module")
def cluster() -> Iterator[sw.LocalCluster]:
    with sw.local(2, 4, machines=3, tls=True, parameter_memory="1GiB", compute_memory="1GiB") as cluster:
        yield cluster


def workspace(cluster: sw.LocalCluster, user: str) -> dict:
    with cluster.session(user, user=user) as session:
        return next(space for space in session.status()["workspaces"] if space["name"] == user)


def counter(session: sw.Session, name: str = "count") -> sw.CompiledStep:
    count = sw.Graph().variable(name, (), "int64")
    return session.compile(count, count.add(1))


def spinner(session: sw.Session, writes: str | None = None) -> sw.CompiledStep:
    """Spins `n` times, and only then looks at `marks`. Unless it `writes` something, it only reads."""
    g = sw.Graph()
    n, marks = (
        g.input("n", (), "int64"),
        g.variable("marks" if writes is None else writes, (4,), "int64", shards=2),
    )
    spun = sw.while_loop(lambda i: i < n, lambda i: i + 1, np.int64(0))
    return session.compile(marks[np.arange(4) + (spun - n)], [] if writes is None else [marks.add(spun)])


def marker(session: sw.Session) -> sw.CompiledStep:
    marks = sw.Graph().variable("marks", (4,), "int64", shards=2)
    return session.compile(updates=marks.scatter_add(np.arange(4), 1))


def bad_graphs(cluster: sw.LocalCluster, session: sw.Session) -> None:
    g = sw.Graph()
    table, n = g.variable("table", (10, 2), shards=2), g.input("n", (), "int64")
    for fetch in (table[n], sw.arange(n * 2**30).sum(), sw.check(n < 0, "no", n)) * 10:
        with pytest.raises(sw.StepFailed):
            session.compile(fetch).run({"n": 1000})
    with pytest.raises(sw.PlacementError):
        session.compile(updates=g.variable("huge", (2**36,)).add(1))
    runaway = spinner(session).submit({"n": FOREVER})
    assert runaway.cancel()


STALLED = """
import os, signal, sys
import stepwise as sw
large = sw.Graph().variable("large", (1 << 20,), "int64")
step = sw.connect(sys.argv[1], "mallory", credentials=sys.argv[2]).compile(large, large.add(1))
futures = [step.submit() for _ in range(200)]
os.kill(os.getpid(), signal.SIGSTOP)
"""


def stalled_client(cluster: sw.LocalCluster, session: sw.Session) -> Iterator[None]:
    command = [sys.executable, "-c", STALLED, cluster.address, cluster.credentials_of("mallory")]
    with subprocess.Popen(command) as client:
        try:
            eventually(lambda: "T" in signals.states(client.pid))
            yield
        finally:
            client.send_signal(signal.SIGKILL)


def flood(cluster: sw.LocalCluster, session: sw.Session) -> None:
    with contextlib.ExitStack() as stack:
        steps = [counter(stack.enter_context(cluster.session("mallory", user="mallory"))) for _ in range(12)]
        blocker = spinner(session, writes="own").submit({"n": FOREVER})
        futures = [step.submit() for _ in range(1000) for step in steps]
        assert all(isinstance(it.exception(), sw.Overloaded | sw.Unavailable | None) for it in futures)
        assert blocker.cancel()


def rollbacks(cluster: sw.LocalCluster, session: sw.Session) -> None:
    trainer = Trainer(session)
    checkpoint = session.save()
    for _ in range(10):
        trainer.run(0, 5)
        assert len(session.restore(checkpoint).keys) == 5


@pytest.mark.parametrize("mischief", [bad_graphs, stalled_client, flood, rollbacks])
def test_one_user_never_fails_anothers_step(cluster, mischief):
    """The bystander has no retries: each of its steps must succeed at once, and in the one epoch."""
    done, batches = threading.Event(), itertools.count(0, 8)
    with cluster.session("ada", user="ada") as ada, cluster.session("mallory", user="mallory") as mallory:
        trainer, epoch = Trainer(ada), workspace(cluster, "ada")["epoch"]

        def train() -> None:
            while not done.is_set():
                trainer.run(first := next(batches), first + 8)

        with ThreadPoolExecutor(1) as thread:
            training = thread.submit(train)
            try:
                for _ in mischief(cluster, mallory) or ():
                    target = len(ada.history()) + 200
                    eventually(lambda target=target: training.done() or len(ada.history()) >= target)
            finally:
                done.set()
            training.result()
        assert (ada.losses(), workspace(cluster, "ada")["epoch"]) == ([], epoch)
        assert state(ada) == state_after(next(batches))
        ada.drop_workspace()
        mallory.drop_workspace()


def test_an_operator_sets_quotas_and_priorities_and_a_user_cannot(cluster):
    node = cluster.data / "credentials" / "node"
    command = [
        Path(sys.executable).with_name("stepwise"),
        "allow",
        f"--connect={cluster.address}",
        "--user=bob",
    ]
    subprocess.run([*command, f"--credentials={node}", "--memory=1MiB", "--priority=low"], check=True)
    with pytest.raises(sw.Denied):
        sw.allow(cluster.address, user="bob", priority="high", credentials=cluster.credentials_of("bob"))
    with cluster.session("bob", user="bob") as one, cluster.session("bob-2", user="bob") as other:
        filling = sw.Graph().variable("most", (MIB // 5,)).add(1)
        one.compile(updates=filling).run()
        with pytest.raises(sw.PlacementError, match="quota of the user 'bob'"):
            other.compile(updates=filling)
        assert workspace(cluster, "bob")["priority"] == "low"
        [(subject, allowance)] = one.status()["allowances"]
        assert (subject, allowance["memory_bytes"], allowance["priority"]) == ({"user": "bob"}, MIB, "low")
        one.drop("most")
        other.compile(updates=filling).run()


def test_a_second_users_towers_go_to_the_tasks_that_are_free():
    def towers(session: sw.Session) -> sw.CompiledStep:
        x = sw.Graph().input("x", (512, 256), "float32")
        return session.compile(sw.replicate(lambda x: (x @ x @ x).sum(axis=1), 2)(x))

    with sw.local(1, 4) as cluster, cluster.session("ada") as ada, cluster.session("bob") as bob:
        steps = [towers(ada), towers(bob)]
        lines = [line for step in steps for line in step.explain().splitlines() if "2 replicas on" in line]
        assert [sum(f"compute-{n}" in line for line in lines) for n in range(4)] == [1] * 4


def test_closed_graphs_and_dropped_workspaces_give_everything_back():
    def resident() -> int:
        tasks = cluster.nodes("parameter") + cluster.nodes("compute") + cluster.nodes("agent")
        pages = (int(Path(f"/proc/{task.pid}/statm").read_text().split()[1]) for task in tasks)
        return 4096 * sum(pages)

    with sw.local(1, 2, machines=2) as cluster:
        empty = resident()
        for visit in range(3):
            with cluster.session(f"visit-{visit}") as session:
                table = sw.Graph().variable("table", (2**20, 128), init=sw.init.uniform())
                step = session.compile(updates=table.scatter_add(np.arange(1000), 1))
                step.run()
                session.compile(table.sum()).run()  # Its other rows take no memory until they are used.
                assert resident() > empty + 500 * MIB
                del step
                eventually(lambda: [space["plans"] for space in cluster.status()["workspaces"]] == [0])
                session.drop_workspace()
            eventually(lambda: resident() < empty + 100 * MIB)
        status = cluster.status()
        assert status["workspaces"] == [] and not any(machine["in_use"] for machine in status["machines"])


@pytest.mark.parametrize("writes", [None, "own"])
def test_an_endless_step_holds_back_no_other_sessions_training_or_saves(cluster, writes):
    with cluster.session(f"endless-{writes}") as slow, cluster.session(slow.workspace) as quick:
        spin, mark = spinner(slow, writes), marker(quick)
        endless = [spin.submit({"n": FOREVER}) for _ in range(20)]
        last = [future.result() for future in [mark.submit() for _ in range(300)]][-1]
        assert quick.save().step == last.step and quick.read("marks").tolist() == [300] * 4
        assert not any(future.done() for future in endless)
        assert all(future.cancel() for future in reversed(endless))
        assert len(quick.history()) == 300


def test_a_long_evaluation_is_reported_where_a_serial_run_reproduces_it(cluster):
    with cluster.session("evaluated") as slow, cluster.session("evaluated") as quick:
        evaluate, mark = spinner(slow), marker(quick)
        # It is made longer until training has had time to pass it many times over.
        for n in (4**power for power in itertools.count(6)):
            evaluation, marks = evaluate.submit({"n": n}), []
            while not evaluation.done():
                marks.append(mark.run())
            result = evaluation.result()
            before = [key for step, key in quick.history() if step < result.step]
            assert result.value.tolist() == [sum(key.startswith(quick._token) for key in before)] * 4
            assert (result.step, result.key) in quick.history()
            if sum(mark.step > result.step for mark in marks) > 200:
                break


@pytest.mark.parametrize("error", [sw.StepFailed, sw.Cancelled])
def test_a_long_evaluation_finishes_however_often_other_steps_come_to_nothing(cluster, error):
    name = f"besieged-{error.__name__}"
    with cluster.session(name) as slow, cluster.session(name) as pest:
        evaluate, endless, g = spinner(slow), spinner(pest, writes="other"), sw.Graph()
        failing = pest.compile(
            updates=g.variable("count", (), "int64").add(sw.check(g.input("ok", (), "bool"), "no", 1))
        )
        # Far longer than the time between two failures.
        lengths = (2**power for power in itertools.count(12))
        n = next(n for n in lengths if min(evaluate.run({"n": n}).seconds for _ in range(2)) > 0.3)
        evaluation, began = evaluate.submit({"n": n}), time.monotonic()
        while not evaluation.done():
            assert time.monotonic() - began < 90, "the evaluation is starved"
            with pytest.raises(error):
                if error is sw.StepFailed:
                    failing.run({"ok": False})
                else:
                    endless.run({"n": FOREVER}, timeout=0.01)
        assert evaluation.result().value.tolist() == [0] * 4
        assert pest.read("count") == pest.read("other").sum() == 0
