"""Conditional updates and cancelling, on both kinds of session, and loops on a cluster."""

import os
import signal
import subprocess
import sys
import threading
import time

import numpy as np
import pytest

import stepwise as sw

FOREVER = 2**62


def counter(session):
    """A step that loops `n` times, and adds that to a variable."""
    g = sw.Graph()
    n, total = g.input("n", (), "int64"), g.variable("total", (), "int64")
    count = sw.while_loop(lambda i: i < n, lambda i: i + 1, 0)
    return session.compile(count, total.add(count)), total


def train(session):
    g = sw.Graph()
    table = g.variable("table", (50, 4), init=sw.init.normal(), shards=2)
    w = g.variable("w", (4, 4), init=sw.init.glorot_uniform())
    ids = g.input("ids", (None, 5), "int64")

    def tower(ids):
        rows = table[ids].swapaxes(0, 1)
        h, _ = sw.scan(lambda h, row: (sw.tanh(h @ w + row), None), sw.zeros_like(rows[0]), rows)
        rounds = sw.while_loop(lambda i: i < sw.replica_index(), lambda i: i + 1, 0)
        return sw.cond(rounds % 2 == 0, lambda: (h * h).sum(1), lambda: (h @ w).sum(1))

    loss = sw.replicate(tower, 3)(ids).mean()
    with sw.when(ids[0, 0] % 3 != 0):
        update = sw.optim.Adam(0.05).minimize(loss)
    step = session.compile(loss, update)
    batches = np.random.default_rng(0).integers(0, 50, (12, 7, 5))
    losses = [future.result().value for future in [step.submit({ids: batch}) for batch in batches]]
    assert session.read("w/adam_steps") == np.count_nonzero(batches[:, 0, 0] % 3)
    return [np.array(losses).tobytes(), *(session.read(v).tobytes() for v in g.variables.values())]


def train_with_lookups_inside(session):
    g = sw.Graph()
    table = g.variable("table", (50, 4), init=sw.init.normal(), shards=3)
    ids = g.input("ids", (None, 5), "int64")

    def tower(ids):
        first = sw.zeros((sw.size(ids, 0), 4))
        h, _ = sw.scan(lambda h, at: (sw.tanh(h + table[ids[:, at]]), None), first, sw.arange(5))
        return sw.cond(ids.sum() % 2 == 0, lambda: (h * table[ids[:, 0] // 2]).sum(1), lambda: h.sum(1))

    loss = sw.replicate(tower, 3)(ids).sum()
    step = session.compile(loss, sw.optim.Adam(0.05).minimize(loss))
    assert "read of 'table'" not in step.explain()
    batches = [np.random.default_rng(size).integers(0, 50, (size, 5)) for size in range(12)]
    losses = [future.result().value for future in [step.submit({ids: batch}) for batch in batches]]
    return [np.array(losses).tobytes(), *(session.read(v).tobytes() for v in g.variables.values())]


@pytest.mark.parametrize("train", [train, train_with_lookups_inside])
def test_replicated_control_flow_trains_to_the_same_bits_as_the_serial_run(cluster, train):
    with cluster.session(train.__name__) as remote, sw.serial() as serial:
        assert train(remote) == train(serial)


def test_an_update_whose_condition_is_false_changes_nothing(session):
    g = sw.Graph()
    go, row = g.input("go", (), "bool"), g.input("row", (), "int64")
    count, vector = g.variable("count", (), "int64"), g.variable("vector", (3,), init=-0.0, shards=2)
    zero, table = g.variable("zero", (), init=-0.0), g.variable("table", (4, 2), shards=2)
    updates = [count.add(1), vector.scatter_assign([0], [5])]
    with sw.when(go):
        updates += [count.assign(0), vector.assign(7), zero.add(np.nan)]
        updates += [table.scatter_assign(row, 2), table.scatter_add(sw.stack([row, row]), [1, 3])]
    step = session.compile(updates=updates)
    for _ in range(2):
        step.run({go: False, row: 99})
    assert session.read(count) == 2 and not session.read(table).any() and np.signbit(session.read(zero))
    assert session.read(vector).tolist() == [5, 0, 0]
    step.run({go: True, row: 3})
    assert session.read(count) == 0 and session.read(vector).tolist() == [7] * 3
    assert session.read(table, [3]).tolist() == [[4, 8]] and np.isnan(session.read(zero))


def test_branches_give_updates_and_each_replica_has_its_own_condition(session):
    g = sw.Graph()
    xs, odd, even = (
        g.input("xs", (4,), "int64"),
        g.variable("odd", (), "int64"),
        g.variable("even", (9,), "int64"),
    )
    sort = lambda x: sw.cond(x[0] % 2 == 1, lambda: odd.add(x[0]), lambda: even.scatter_add(x, 1))  # noqa: E731
    session.compile(updates=sw.replicate(sort, 4)(xs)).run({xs: [11, 2, 31, 2]})
    assert (session.read(odd), session.read(even).tolist()) == (42, [0, 0, 2, 0, 0, 0, 0, 0, 0])


def test_a_cancelled_step_drops_out_alone(session):
    step, total = counter(session)
    before, runaway, queued, after = (
        step.submit({"n": n}, key=f"k{i}") for i, n in enumerate([1, FOREVER, 10, 100])
    )
    assert before.result().value == 1
    assert not before.cancel() and not before.cancelled()
    assert queued.cancel() and not runaway.done()
    assert runaway.cancel() and runaway.cancelled()
    with pytest.raises(sw.Cancelled):
        runaway.result()
    assert after.result().value == 100
    assert step.run({"n": 1000}, key="k1").value == 1000
    assert session.read(total) == 1101
    assert [key for _, key in session.history()] == ["k0", "k3", "k1"]


def test_a_cancel_that_races_a_commit_tells_the_truth(session):
    step, total = counter(session)
    applied = 0
    for n in range(1, 4000, 67):
        future = step.submit({"n": n})
        time.sleep(n % 5 * 1e-3)
        applied += 0 if future.cancel() else future.result().value
    assert session.read(total) == applied


def test_a_timeout_cancels(session):
    step, total = counter(session)
    with pytest.raises(sw.Cancelled):
        step.run({"n": FOREVER}, timeout=0.2)
    assert step.run({"n": 5}, timeout=500).value == session.read(total) == 5


@pytest.mark.parametrize("how", ["run", "fit"])
def test_ctrl_c_cancels(session, how):
    step, total = counter(session)
    before = session.read(total)
    threading.Timer(0.5, os.kill, (os.getpid(), signal.SIGINT)).start()
    with pytest.raises(KeyboardInterrupt):
        step.run({"n": FOREVER}) if how == "run" else sw.fit(step, [{"n": FOREVER}] * 3, progress=False)
    assert session.read(total) == before
    assert step.run({"n": 5}).value == 5


def test_closing_the_serial_session_stops_its_loop():
    session = sw.serial()
    future = counter(session)[0].submit({"n": FOREVER})
    session.close(wait=False)
    assert isinstance(future.exception(), sw.Cancelled)


def test_a_loop_holds_no_task_hostage_and_ends_with_its_program():
    program = f"""
import sys, time, stepwise as sw
sys.path.insert(0, {os.path.dirname(__file__)!r})
from test_control_flow import FOREVER, counter
session = sw.connect(sys.argv[1], "shared")
future = counter(session)[0].submit({{"n": FOREVER}})
session.status()
print(flush=True)
time.sleep(600)
"""

    def busy(cluster):
        return sum(
            task["busy_seconds"] for machine in cluster.status()["machines"] for task in machine["tasks"]
        )

    with sw.local(parameter_tasks=1, compute_tasks=1) as cluster:
        command = [sys.executable, "-c", program, cluster.address]
        with subprocess.Popen(command, stdout=subprocess.PIPE) as runaway:
            try:
                runaway.stdout.readline()
                while busy(cluster) < 0.3:
                    time.sleep(0.05)
                with cluster.session("neighbour") as neighbour:
                    for task in cluster.nodes("parameter") + cluster.nodes("compute"):
                        g = sw.Graph()
                        with g.place(task=task.name):
                            count = sw.while_loop(
                                lambda i: i < 20_000, lambda i: i + 1, g.input("i", (), "int64")
                            )
                        assert neighbour.compile(count).run({"i": 0}).value == 20_000
            finally:
                runaway.kill()
        with cluster.session("shared") as heir:
            step, total = counter(heir)
            assert step.run({"n": 3}).value == heir.read(total) == 3


def test_a_cancel_outlasts_the_leader():
    with sw.local(parameter_tasks=1, compute_tasks=1, masters=3) as cluster, cluster.session("w") as session:
        step, total = counter(session)
        runaway, after = step.submit({"n": FOREVER}), step.submit({"n": 2})
        os.kill(cluster.leader().pid, signal.SIGKILL)
        assert runaway.cancel()
        assert after.result().value == session.read(total) == 2
