"""What the store holds is loaded again with no rollback, and with all its copies."""

import signal

import numpy as np
import pytest
import signals
from waiting import eventually

import stepwise as sw
from stepwise._session.remote import _Pinned


@pytest.fixture
def cluster():
    with sw.local(3, 1, machines=4, shard_grace=3) as cluster:
        yield cluster


def kill_home_of(name, cluster, session, shard=0):
    """Returns once the shard has another."""

    def home():
        return next(it.homes[shard] for it in session.variables() if it.name == name)

    pids = {task["name"]: it["pid"] for it in cluster.status()["machines"] for task in it["tasks"]}
    signals.send(pids[before := home()], signal.SIGKILL)
    eventually(lambda: home() != before)


def test_a_shard_that_the_last_checkpoint_holds_is_loaded_with_no_rollback(cluster):
    session, g = cluster.session("w"), sw.Graph()
    frozen, head = g.variable("frozen", (8,), "int64"), g.variable("head", (), "int64", copies=2)
    step = session.compile(updates=head.add(frozen.sum()))
    session.write(frozen, np.arange(8))
    session.save()
    step.run()
    kill_home_of("frozen", cluster, session)
    step.run()
    assert session.read(head) == 2 * 28 and not session.losses()


def test_a_shard_that_is_loaded_beside_written_ones_trains_and_saves_as_they_do(cluster):
    session, g = cluster.session("w"), sw.Graph()
    table, expected = g.variable("table", (3000, 4), "int64", shards=3), np.zeros((3000, 4), "int64")
    step = session.compile(updates=table.scatter_add(g.input("ids", (2,), "int64"), 1), placer="wide")

    def add(*ids):
        step.run({"ids": ids})
        np.add.at(expected, list(ids), 1)

    add(5, 2500), session.save(), add(6, 2501), add(7, 8), session.save(), add(9, 10)
    kill_home_of("table", cluster, session, shard=2)
    add(11, 2502)
    assert not session.losses() and np.array_equal(session.read(table), expected)
    session.restore(session.save())
    session.reshard(table, 2)
    assert np.array_equal(session.read(table), expected)


def test_a_variable_that_a_restore_brings_back_has_both_copies_at_its_first_step(cluster):
    session = cluster.session("w")
    table = sw.Graph(copies=2).variable("table", (500_000, 32), "float32", sw.init.normal())
    step = session.compile(updates=table.scatter_add([0], 1))
    checkpoint = session.save()
    # On a busy machine the copy may be streamed before the step has run.
    for _ in range(8):
        session.drop(table)
        session.restore(checkpoint)
        step.run()
        assert all(session.variables()[0].standbys), "a step committed on one copy"


def test_a_read_from_before_the_save_starts_again_once_its_shard_has_been_reloaded(cluster, monkeypatch):
    other, g, fetch = cluster.session("w"), sw.Graph(), _Pinned._fetch
    big, head = g.variable("big", (1_000_000, 32), shards=1), g.variable("head", (), copies=2)
    write, step = other.compile(updates=big.add(1)), other.compile(updates=head.add(1))
    write.run()

    def reload_and_fetch(*arguments):
        monkeypatch.undo()
        write.run(), other.save(), step.run()
        kill_home_of("big", cluster, other)
        return fetch(*arguments)

    monkeypatch.setattr(_Pinned, "_fetch", reload_and_fetch)
    assert (cluster.session("w").read("big") == 2).all() and not other.losses()
