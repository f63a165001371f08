"""Pending gradients outlast whatever their table does, and take little room."""

import signal

import numpy as np
import pytest
from delayed import Model, Reference, batch
from probes import reload_from_store, send, state
from waiting import eventually

import stepwise as sw


@pytest.fixture
def cluster():
    with sw.local(3, 3, machines=3) as cluster:
        yield cluster


def restore_from_store(cluster, session, checkpoint):
    reload_from_store(cluster)
    session = cluster.session(session.workspace)
    session.restore(checkpoint)
    return session


@pytest.mark.parametrize("copies", [1, 2])
def test_kills_change_no_bit(cluster, copies):
    session, serial, victims = (
        cluster.session("job"),
        sw.serial(),
        {8: "parameter", 60: "compute", 110: "parameter"},
    )

    def strike(index, _):
        if role := victims.pop(index, None):
            eventually(lambda: all(len(it) == copies - 1 for v in session.variables() for it in v.standbys))
            send(cluster, cluster.nodes(role)[index % 3].name, signal.SIGKILL)

    step = Model(graph=sw.Graph(copies=copies)).step(session, delay=3, after=10)
    report = sw.fit(step, batch, steps=200, save_every=45, on_result=strike)
    sw.fit(Model().step(serial, delay=3, after=10), batch, steps=200)
    assert not victims and bool(report.lost_steps) == (copies == 1)
    assert state(session) == state(serial)


def test_a_rollback_repeats_the_steps_that_ended_an_earlier_call(cluster):
    session, struck = cluster.session("job"), []

    def strike(index, _):
        if not struck:
            struck.append(reload_from_store(cluster))

    step = Model().step(session, delay=2)
    sw.fit(step, batch, steps=6, name="loop", save_every=None, final_save=False)
    report = sw.fit(step, batch, 1, None, steps=12, name="loop", on_result=strike)
    assert report.lost_steps > 6
    Reference().fit(range(6)).fit(range(6, 12)).check(session)


@pytest.mark.parametrize("full", [False, True])
def test_a_forks_first_gradients_do_not_come_back_from_the_store(cluster, full):
    session, reference = cluster.session("source"), Reference()
    for indices in range(4), range(4, 8):
        step = Model().step(session, delay=2)
        for index in indices:
            step.run(batch(index))
        checkpoint = session.save(full=full)
        if session.workspace == "source":
            session = cluster.session("fork", fork=("source", checkpoint))
    session = restore_from_store(cluster, session, checkpoint)
    assert session.apply_pending(Model().step(session, delay=2)) == 2
    session = restore_from_store(cluster, session, session.save(full=full))
    assert not any(session.read(f"table/pending_rows_{it}").any() for it in (1, 2))
    reference.fit(range(8)).check(session)


def test_pending_rows_take_little_room_in_memory_and_in_the_store(cluster):
    session, g = cluster.session("job"), sw.Graph()
    table = g.variable("table", (500_000, 32), init=sw.init.uniform(-1, 1, seed=1), shards=3)
    loss = (table[g.input("ids", (None,), "int64")] ** 2).sum()
    step = session.compile(updates=sw.optim.SGD(0.1).minimize(loss, delay=4))
    for index in range(300):
        step.run({"ids": np.random.default_rng(index).integers(500_000, size=100)})
    tasks = [task for machine in cluster.status()["machines"] for task in machine["tasks"]]
    assert sum(task["shard_bytes"] for task in tasks) < 1.25 * 64e6
    assert session.save().bytes < 1.1 * 300 * 100 * 136
    assert session.save(full=True).bytes < 1.1 * 64e6


def test_a_shard_moves_with_megabytes_of_pending_rows_while_steps_and_saves_run(cluster):
    g = sw.Graph()
    table = g.variable("table", (200_000, 32), init=sw.init.uniform(-1, 1, seed=1), shards=2)
    update = sw.optim.Adagrad(0.1).minimize((table[g.input("ids", (None,), "int64")] ** 2).sum(), delay=2)
    sessions = cluster.session("job"), sw.serial()
    steps = [it.compile(updates=update) for it in sessions]
    for target in (2, 1, 0):
        rng = np.random.default_rng(target)
        batches = [{"ids": rng.integers(200_000, size=rng.integers(40_000, 80_000))} for _ in range(6)]
        under_way = [step.submit(it) for it in batches[:2] for step in steps] + [sessions[0].start_save()]
        under_way += [step.submit(it) for it in batches[2:] for step in steps]
        sessions[0].move(table, 0, f"parameter-{target}")
        for future in under_way:
            future.result()
        homes = {it.homes[0] for it in sessions[0].variables() if it.shards == 2}
        assert homes == {f"parameter-{target}"}
    assert state(sessions[0]) == state(sessions[1]) and not sessions[0].losses()
