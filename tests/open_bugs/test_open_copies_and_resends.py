"""Open bugs in second copies, and in what a session meets when it connects again."""

import contextlib
import os
import shutil
import signal
import time

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from known_issues import expect_fixed

import stepwise as sw
from harness import inject
from harness.cluster import running
from harness.gate import Gate, hang_up


class Link(Gate):
    """A relay to a master, whose connections can be broken."""

    def __init__(self, address):
        self.callers = []
        super().__init__(int(address.rpartition(":")[2]))
        self.address = f"127.0.0.1:{self.port}"

    def relay(self, caller):
        self.callers.append(caller)
        super().relay(caller)

    def reset(self):
        for caller in list(self.callers):
            hang_up(caller)
        self.state = "open"


@pytest.fixture
def cluster(tmp_path):
    (files := tmp_path / "files").mkdir()
    with sw.local(3, 1, machines=4, shard_grace=3, read_roots=[files]) as cluster:
        yield cluster


@pytest.fixture
def link(cluster):
    with contextlib.closing(Link(cluster.address)) as link:
        yield link


def loss_with_home_of(name, cluster, step):
    """Kills the machine that is a variable's home, and gives the loss that the next step is told of."""
    home = next(it.homes[0] for it in step.session.variables() if it.name == name)
    pids = {task["name"]: it["pid"] for it in cluster.status()["machines"] for task in it["tasks"]}
    os.kill(pids[home], signal.SIGKILL)
    while any(it["up"] and it["pid"] == pids[home] for it in cluster.status()["machines"]):
        time.sleep(0.05)
    while isinstance(error := step.submit().exception(), sw.Unavailable):
        pass
    assert error is None or isinstance(error, sw.StepsLost)
    return error


def adder(session):
    g = sw.Graph()
    total, count = g.variable("total", (), "int64"), g.input("count", (), "int64")
    (counted,) = sw.while_loop(lambda it: it[0] < count, lambda it: (it[0] + 1,), (0,))
    return session.compile(updates=total.add(counted))


def test_a_cancel_holds_for_a_waiting_twin_that_has_to_connect_again(cluster, link):
    def queued(step, count, key):
        future = step.submit({"count": count}, key=key)
        step.session.status()  # The leader has read the step by the time that it answers this.
        return future

    with sw.connect(link.address, "w", "run") as far, cluster.session("w", "run") as near:
        steps = adder(far), adder(near)
        endless = [queued(step, 2**60, None) for step in steps]
        twin, own = (queued(step, 1, "k") for step in steps)
        link.state = "mute"
        assert own.cancel()
        link.reset()
        for future in endless:
            future.cancel()
        twin.exception()
        assert near.read("total") == 0


def test_a_step_runs_again_once_the_limit_that_refused_it_is_lifted(cluster, link):
    with sw.connect(link.address, "w") as session:
        total = sw.Graph().variable("total", (), "int64")
        step = session.compile(updates=total.assign(sum(range(60), total)))
        sw.allow(cluster.address, limits={"operations": 50})
        link.reset()
        session.variables()
        assert isinstance(step.submit().exception(), sw.LimitExceeded)
        sw.allow(cluster.address)
        assert step.submit().exception() is None


def test_a_job_whose_weights_all_have_two_copies_outlasts_its_datasets_machine(cluster, tmp_path):
    pq.write_table(pa.table({"x": np.ones(100, "float32")}), tmp_path / "files" / "day.parquet")
    g = sw.Graph()
    weight = g.variable("weight", (), "float32", copies=2)
    data = sw.data.parquet(g, "data", tmp_path / "files", {"x": "float32"}, batch_size=10)
    step = cluster.session("w").compile(updates=weight.add(data.batch()["x"].sum()))
    step.run()
    loss = loss_with_home_of("data/position", cluster, step)
    expect_fixed(loss is None, str(loss))


def count_up(step, times):
    """Runs a step so often, through any loss or outage."""
    while times:
        if (error := step.submit().exception()) is None:
            times -= 1
        elif isinstance(error, sw.StepsLost):
            step.session.acknowledge(error)
        else:
            assert isinstance(error, sw.Unavailable | sw.OutcomeUnknown)


def test_an_open_session_is_told_when_the_masters_disks_and_the_store_go_back_together(tmp_path):
    def counter(name):
        count = sw.Graph().variable(name, (), "int64")
        return cluster.session("w", name).compile(count, count.add(1))

    with running(tmp_path, [(1, 1)], shard_grace=3) as cluster:
        step = counter("a")
        count_up(step, 5)
        step.session.save()
        time.sleep(15)  # The workspace comes to rest, which no call shows.
        for master in cluster.masters:
            master.copy_disk()
        shutil.copytree(cluster.store, tmp_path / "backup")
        count_up(step, 10)
        step.session.save()
        start = inject.kill(cluster.nodes)
        inject.swap_disks({it: it.old_disks[0] for it in cluster.masters})
        inject.put_back(cluster.store, tmp_path / "backup")
        start()
        cluster.wait_until_up()
        count_up(counter("b"), 20)
        error = step.submit().exception()
        assert isinstance(error, sw.StepsLost | sw.InvalidRequest)
