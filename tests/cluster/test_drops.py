"""Dropped variables, and the room that variables need, across rollbacks and recovery from the store."""

import contextlib
import os
import signal

import pytest
from waiting import eventually, in_a_thread

import stepwise as sw


def fit_and_lose_a_shard(cluster, session, first, just_before=lambda: None):
    """Adds 1 to a variable in each of 40 steps. Its task dies halfway."""
    g, killed = sw.Graph(), []
    step = session.compile(updates=g.variable("w", (), "int64", init=first).add(g.input("x", (), "int64")))

    def kill_once(index, _):
        if index == 20 and not killed:
            just_before()
            killed.append(cluster.nodes("parameter")[0].pid)
            os.kill(killed[0], signal.SIGKILL)

    return sw.fit(step, lambda _: {"x": 1}, steps=40, in_flight=1, on_result=kill_once)


@pytest.fixture
def cluster():
    """Its checkpoint has "w" at 5,001 and "kept" at 1."""
    with sw.local(1, 1) as cluster:
        with cluster.session("model", run="monday") as session:
            g = sw.Graph()
            variables = [g.variable("w", (), "int64", init=5000), g.variable("kept", (), "int64")]
            session.compile(updates=[variable.add(1) for variable in variables]).run()
            session.save()
        yield cluster


def test_fit_goes_on_with_the_variable_that_replaced_a_dropped_one(cluster):
    with cluster.session("model", run="tuesday") as session:
        session.drop("w")
        assert fit_and_lose_a_shard(cluster, session, first=100).losses
        assert (session.read("w"), session.read("kept")) == (140, 1)


def test_fit_stops_if_a_rollback_has_undone_the_drop(cluster):
    with cluster.session("model", run="tuesday") as session, cluster.session("model") as other:

        def start_afresh():
            other.drop("w")
            other.compile(updates=sw.Graph().variable("w", (), "int64", init=100).add(1)).run()

        with pytest.raises(sw.StepsLost, match="drop of 'w'") as raised:
            fit_and_lose_a_shard(cluster, session, first=5000, just_before=lambda: in_a_thread(start_afresh))
        assert raised.value.losses[0].undone_drops == ["w"]
        session.acknowledge(raised.value)
        assert session.read("w") == 5001


def test_a_restore_names_the_drops_that_it_undoes(cluster):
    for session in (cluster.session("other"), sw.serial()):
        session.read(sw.Graph().variable("v", (), "int64", init=3))
        checkpoint = session.save()
        session.drop("v")
        session.read(sw.Graph().variable("v", (), "int64", init=4))
        assert session.restore(checkpoint).undone_drops == ["v"]
        assert session.read("v") == 3
        assert session.restore(checkpoint).undone_drops == []


def test_a_model_is_recovered_onto_unequal_tasks_beside_one_that_was_dropped(tmp_path):
    def train(session, sizes_mib):
        g = sw.Graph()
        ids = g.input("ids", (None,), "int64")
        tables = [g.variable(name, (mib * 1024, 256)) for name, mib in sizes_mib.items()]
        session.compile(updates=[table.scatter_add(ids, 1) for table in tables]).run({"ids": [7]})
        session.save()

    options = {"store": tmp_path / "store", "parameter_memory": ["200MiB", "60MiB"]}
    with sw.local(2, 1, data=tmp_path / "first", **options) as cluster:
        train(cluster.session("yesterday"), {"old": 150})
        cluster.session("yesterday").drop("old")
        train(cluster.session("today"), {"small": 40, "large": 180})
    with sw.local(2, 1, data=tmp_path / "second", **options) as cluster:
        assert cluster.session("yesterday").variables() == []
        session = cluster.session("today")
        for name in ("small", "large"):
            assert eventually(lambda name=name: row_or_none(session, name)) == [1] * 256


def row_or_none(session, name):
    with contextlib.suppress(sw.Unavailable):
        return session.read(name, [7])[0].tolist()
