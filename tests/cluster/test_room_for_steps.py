"""Repairs, recoveries and other users' variables leave a step the room that it has run in."""

import contextlib
import signal
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
import signals
from troubles import error_of
from waiting import eventually

import stepwise as sw
from harness.cluster import Cluster
from harness.network import Loopback

ROWS_A_MIB = 4096


def lookups(session, rows, batch=None, optimizer=sw.optim.SGD, delay=0, init=1):
    g = sw.Graph()
    found = g.variable("table", (rows, 64), init=init)[g.input("ids", (batch,), "int64")]
    return session.compile(updates=optimizer(0.1).minimize(sw.square(found).mean(), delay=delay))


def train(step, batch, times=1):
    for _ in range(times):
        step.run({"ids": np.arange(batch)})


@pytest.fixture
def shared():
    with sw.local(1, 1, 2, tls=True, parameter_memory="256MiB", compute_memory="1GiB") as cluster:
        yield cluster


@pytest.mark.parametrize(("layers", "rows"), [(3, 432_537), (18, 512)])
def test_new_second_copies_leave_room_for_the_step(layers, rows):
    def is_mended():
        step.run(feeds)
        holders = [
            [home, *others]
            for it in session.variables()
            for home, others in zip(it.homes, it.standbys, strict=True)
        ]
        return all(len(it) == 2 and lost.name not in it for it in holders)

    g = sw.Graph(copies=2)
    x = g.input("x", (8, 1024))
    for layer in range(layers):
        x = sw.tanh(x @ g.variable(f"layer{layer}", (1024, 1024), init=sw.init.normal(std=0.03)))
    found = g.variable("table", (rows, 64), shards=6)[g.input("ids", (512,), "int64")]
    loss = sw.square(x - 1).mean() + sw.square(found - 1).mean()
    feeds = {"x": np.ones((8, 1024), "float32"), "ids": np.random.default_rng(0).integers(0, rows, 512)}
    with sw.local(3, 1, machines=4, parameter_memory="128MiB", compute_memory="1GiB") as cluster:
        session, lost = cluster.session(), cluster.nodes("parameter")[0]
        step = session.compile(loss, sw.optim.SGD(0.01).minimize(loss))
        step.run(feeds)
        signals.send(next(it.pid for it in cluster.nodes("agent") if it.name == lost.machine), signal.SIGKILL)
        eventually(is_mended)
        sw.fit(step, lambda _: feeds, steps=20, final_save=False)
        assert is_mended() and not session.losses()


def test_a_recovery_leaves_room_for_another_users_steps(tmp_path):
    def add_machine(parameter_tasks, compute_tasks, memory):
        cluster.agent_flags = [f"--parameter-memory={memory}", f"--compute-memory={memory}"]
        machine = cluster.add_machine(parameter_tasks, compute_tasks)
        cluster.wait_until_up()
        return machine

    with contextlib.closing(Cluster(tmp_path, Loopback(), masters=1, shard_grace=12)) as cluster:
        add_machine(1, 0, "256MiB")
        add_machine(0, 1, "1GiB")
        with cluster.session("ada", user="ada") as ada, cluster.session("bob", user="bob") as bob:
            step = lookups(ada, 80_000, optimizer=sw.optim.Adagrad)
            train(step, 50_000, times=3)
            doomed = add_machine(1, 0, "512MiB")
            train(lookups(bob, 840_000, batch=1), 1)
            bob.save()
            assert ada.variables()[0].homes != bob.variables()[0].homes
            cluster.remove_machine(doomed)
            # Ada trains on while Bob's shard has its grace, and then finds no room.
            with ThreadPoolExecutor(1) as pool:
                refusal = pool.submit(
                    eventually, lambda: "no room" in str(error_of(bob.read, "table", [0])), 40
                )
                while not refusal.done():
                    train(step, 50_000)
                refusal.result()
            train(step, 50_000, times=3)
            add_machine(1, 0, "512MiB")
            eventually(lambda: not error_of(bob.read, "table", [0]))
            train(step, 50_000, times=3)
            assert ada.variables()[0].homes != bob.variables()[0].homes


@pytest.mark.parametrize("are_saved", [False, True])
def test_a_recovery_is_placed_by_the_pending_gradients_of_its_checkpoint(tmp_path, are_saved):
    """A table of 48 MiB has 94 MiB of them either in its checkpoint or at the crash."""

    def add_machine(parameter_tasks, compute_tasks, memory):
        cluster.agent_flags = [f"--parameter-memory={memory}", f"--compute-memory={memory}"]
        machine = cluster.add_machine(parameter_tasks, compute_tasks)
        cluster.wait_until_up()
        return machine

    def outcome():
        error = error_of(session.read, "table", [0])
        return error if isinstance(error, sw.StepsLost) or "no room" in str(error) else None

    with contextlib.closing(Cluster(tmp_path, Loopback(), masters=1, shard_grace=12)) as cluster:
        doomed = add_machine(1, 0, "512MiB")
        add_machine(0, 1, "48MiB")
        with cluster.session("bob", user="bob") as session:
            step = lookups(session, 48 * ROWS_A_MIB, 24_000, delay=16)
            train(step, 24_000, times=18 if are_saved else 1)
            session.save()
            if are_saved:
                session.apply_pending(step)
            else:
                train(step, 24_000, times=18)
            add_machine(1, 0, "100MiB")
            cluster.remove_machine(doomed)
            assert isinstance(eventually(outcome, 60), sw.Unavailable if are_saved else sw.StepsLost)


def test_a_new_table_is_not_given_the_memory_of_pending_gradients(shared):
    step = lookups(shared.session("ada", user="ada"), 48 * ROWS_A_MIB, 24_000, delay=16)
    train(step, 24_000, times=19)
    newcomer = shared.session("bob", user="bob")
    mib = next(mib for mib in range(200, 0, -8) if not error_of(lookups, newcomer, mib * ROWS_A_MIB, 256))
    assert mib < 256 - 48 - 93 and newcomer.read("table", [0]).all()
    train(step, 24_000)
    assert step.session.apply_pending(step) == 16


@pytest.mark.parametrize("is_keyed", [False, True])
def test_pending_gradients_stop_at_a_quota_and_can_then_be_applied(shared, is_keyed):
    shared.allow(user="bob", memory=60_000_000)
    g, session = sw.Graph(), shared.session("bob", user="bob")
    ids = g.input("ids", (32_000,), "int64")
    if is_keyed:
        found = sw.nn.KeyedEmbedding(g, "table", 32_768, width=64, evict_idle=100)(ids)
    else:
        found = g.variable("table", (32_000, 64))[ids]
    step = session.compile(updates=sw.optim.SGD(0.1).minimize(sw.square(found - 1).mean(), delay=16))
    train(step, 32_000, times=4)
    with pytest.raises(sw.PlacementError, match="pending gradients do not fit in the memory quota"):
        train(step, 32_000, times=12)
    assert 4 < session.apply_pending(step) < 10
    train(step, 32_000, times=4)


def test_a_table_of_billions_stops_at_a_quota_and_can_still_be_read(shared):
    shared.allow(user="bob", memory=30_000_000)
    g, session = sw.Graph(), shared.session("bob", user="bob")
    found = sw.nn.KeyedEmbedding(g, "table", 2**31, width=64, init=1)(g.input("ids", (None,), "int64"))
    step, lookup = session.compile(updates=sw.optim.SGD(0.1).minimize(found.sum())), session.compile(found)
    with pytest.raises(sw.PlacementError, match="its rows do not fit in the memory quota"):
        for first in range(0, 200_000, 5000):
            step.run({"ids": np.arange(first, first + 5000)})
    assert first > 50_000 and lookup.run({"ids": [7]}).value.all()


def test_one_large_batch_counts_against_a_quota_only_where_it_is(shared):
    """It would pass the quota if it were counted in each stage that it has been through."""
    shared.allow(user="bob", memory=36_000_000)
    step = lookups(shared.session("bob", user="bob"), 32_000, delay=8)
    for batch in [*[10_000] * 8, 20_000, *[10_000] * 12]:
        train(step, batch)
    assert step.session.apply_pending(step) == 8


def test_pending_gradients_that_a_restore_has_undone_count_no_more(shared):
    shared.allow(user="bob", memory=20_000_000)
    step = lookups(shared.session("bob", user="bob"), 32_000, delay=4)
    start = step.session.save()
    with pytest.raises(sw.PlacementError, match="quota"):
        train(step, 32_000, times=6)
    step.session.restore(start)
    train(step, 1)


def test_a_lowered_quota_stops_no_job_whose_pending_gradients_are_small(shared):
    step = lookups(shared.session("bob", user="bob"), 32_000, delay=2)
    shared.allow(user="bob", memory=1_000_000)
    train(step, 1, times=5)
    assert step.session.apply_pending(step) == 2


def test_a_copy_of_pending_gradients_counts_against_a_quota_under_any_leader():
    with sw.local(1, 1, 2, tls=True) as cluster:
        cluster.allow(user="bob", memory=120_000_000)
        with cluster.session("bob", user="bob") as source:
            train(lookups(source, 32_000, delay=8), 32_000, times=8)
            source.save(keep="pending")
        cluster.restart(cluster.leader())
        trial = cluster.session("trial", user="bob")
        for copy in [
            lambda: lookups(trial, 32_000, delay=8, init=sw.init.from_checkpoint("bob")),
            lambda: cluster.session("fork", user="bob", fork=("bob", "pending")),
            lambda: lookups(trial, 50 * ROWS_A_MIB),
        ]:
            with pytest.raises(sw.PlacementError, match="quota"):
                copy()
        lookups(trial, 30 * ROWS_A_MIB)


@pytest.mark.parametrize("call", ["fork", "grow"])
def test_a_table_that_was_trained_with_a_delay_can_be_forked_and_grown(call):
    g = sw.Graph()
    table, ids = g.variable("t", (1_000_000, 16), shards=2), g.input("ids", (None,), "int64")
    update = sw.optim.SGD(0.1).minimize(sw.square(table[ids] - 1).mean(), delay=2)
    with sw.local(2, 1, parameter_memory=110_000_000) as cluster:
        session = cluster.session("w")
        sw.fit(session.compile(updates=update), lambda _: {ids: np.arange(100)}, steps=4, keep="monday")
        trained = session.read("t", [5])
        if call == "fork":
            copied = cluster.session("trial", fork=("w", "monday")).read("t", [5])
        else:
            session.grow("t", 2)
            copied = session.read("t", [1_000_005])
        assert trained.all() and np.array_equal(copied, trained)
