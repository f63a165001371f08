"""The values that a step replaces count against its task, and go to disk if nothing else makes room."""

import functools
import re
import signal
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pytest
import signals
from waiting import eventually

import stepwise as sw

ROWS_A_MIB = 4096


def adding_one(session, mib, shards):
    """Unless it is fed `ok`, it fails after a loop that leaves its writes time."""
    g = sw.Graph()
    table = g.variable("table", (mib * ROWS_A_MIB, 64), "int32", shards=shards)
    ok = g.input("ok", (), "bool")
    (turns,) = sw.while_loop(lambda it: it[0] < sw.where(ok, 0, 1_000_000), lambda it: (it[0] + 1,), (0,))
    return session.compile(sw.check(turns == 0, "told to fail", turns), table.add(1))


def peak_mib(pid):
    return int(re.search(r"VmHWM:\s+(\d+)", Path(f"/proc/{pid}/status").read_text())[1]) >> 10


def test_a_step_that_replaces_most_of_its_task_runs_within_it_and_can_be_undone():
    with sw.local(1, 1, machines=2, parameter_memory="256MiB", compute_memory="64MiB") as cluster:
        step, pid = adding_one(cluster.session(), 200, 20), cluster.nodes("parameter")[0].pid
        for _ in range(3):
            step.run({"ok": True})
            with pytest.raises(sw.StepFailed, match="told to fail"):
                step.run({"ok": False})
        assert peak_mib(pid) < 380  # Both values at once would take 430.
        assert (step.session.read("table") == 3).all()


def test_steps_that_each_fit_go_on_beside_their_users_other_workspaces():
    def train(step):
        for _ in range(20):
            step.run({"ok": True})
        return (step.session.read("table") == 20).all()

    with sw.local(1, 1, machines=2, tls=True, parameter_memory="64MiB", compute_memory="16MiB") as cluster:
        steps = [adding_one(cluster.session(name, user="ada"), 18, 3) for name in "abc"]
        with ThreadPoolExecutor(3) as pool:
            assert all(pool.map(train, steps))


def variables_if_whole(session):
    """A machine that stalls for half a second is no standby until it has caught up."""
    variables = session.variables()
    return all(all(it.standbys) for it in variables) and variables


def test_a_dense_step_that_only_just_fits_goes_on_when_a_machine_is_lost():
    g, feeds = sw.Graph(copies=2), {"x": np.ones((8, 1024), "float32"), "ids": np.arange(512)}
    x = g.input("x", (8, 1024))
    for layer in range(18):
        x = sw.tanh(x @ g.variable(f"layer{layer}", (1024, 1024), init=sw.init.normal(std=0.03)))
    found = g.variable("table", (512, 64), shards=6)[g.input("ids", (512,), "int64")]
    loss = sw.square(x - 1).mean() + sw.square(found - 1).mean()
    for _ in range(2):
        with sw.local(3, 1, machines=4, parameter_memory="128MiB", compute_memory="1GiB") as cluster:
            step = cluster.session().compile(loss, sw.optim.SGD(0.01).minimize(loss))
            sw.fit(step, lambda _: feeds, steps=10, final_save=False)
            # The fullest task is to become the home of as many layers as it can.
            variables = eventually(functools.partial(variables_if_whole, step.session))
            pairs = Counter((it.homes[0], it.standbys[0][0]) for it in variables)
            [(fullest, _)] = Counter(task for pair in pairs.elements() for task in pair).most_common(1)
            machine = max(cluster.nodes("parameter"), key=lambda it: pairs[it.name, fullest]).machine
            signals.send(next(it.pid for it in cluster.nodes("agent") if it.name == machine), signal.SIGKILL)
            sw.fit(step, lambda _: feeds, seconds=5, final_save=False)
            assert not step.session.losses()
