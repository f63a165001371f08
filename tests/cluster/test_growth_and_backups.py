"""A table that has grown since the backup which is put back."""

import numpy as np
import pytest

import stepwise as sw
from harness import folders, inject
from harness.cluster import running


def training(session, capacity):
    rows = sw.nn.KeyedEmbedding(sw.Graph(), "items", capacity, 2)(np.arange(5))
    return session.compile(updates=sw.optim.SGD(0.1).minimize(((rows - 1) ** 2).sum()))


def back_up(cluster, folder):
    wake = inject.freeze(cluster.masters)
    backup = folders.copy(cluster.store, folder)
    wake()
    return backup


def restart_from(cluster, backup):
    start = inject.kill(cluster.nodes)
    inject.put_back(cluster.store, backup)
    start()
    cluster.wait_until_up()


@pytest.mark.parametrize("growths", [1, 2])
def test_the_rollback_brings_back_the_table_of_the_backup(tmp_path, growths):
    with running(tmp_path / "cluster", [(1, 0), (0, 1)]) as cluster, cluster.session("ranker") as session:
        for _ in range(3):
            training(session, 48).run()
        saved, checkpoint = session.read("items"), session.save()
        backup = back_up(cluster, tmp_path / "backup")
        for doublings in range(1, growths + 1):
            session.grow("items", 2)
            training(session, 48 << doublings).run()
            session.save()
        restart_from(cluster, backup)
        with pytest.raises(sw.StepsLost) as lost:
            session.read("items/step")
        while lost.value.restored_step != checkpoint.step:
            session.acknowledge(lost.value)
            with pytest.raises(sw.StepsLost) as lost:
                session.read("items/step")
        session.acknowledge(lost.value)
        shape = {it.name: it.shape for it in session.variables()}.get("items")
        assert shape == saved.shape
        assert np.array_equal(session.read("items"), saved)
        assert not [it.name for it in session.variables() if "replaced" in it.name]
        training(session, 48).run()
        session.save()


@pytest.mark.parametrize("is_cut_short", [False, True])
def test_a_table_comes_back_though_nothing_else_was_lost(tmp_path, monkeypatch, is_cut_short):
    with running(tmp_path / "cluster", [(1, 0), (0, 1)]) as cluster, cluster.session("ranker") as session:
        table = sw.Graph().variable("table", (8, 2), init=sw.init.normal())
        session.compile(updates=table.add(1.0)).run()
        saved = session.read("table")
        session.save()
        backup = back_up(cluster, tmp_path / "backup")
        with monkeypatch.context() as patch:
            if is_cut_short:
                saves = iter([session.save, lambda: None])
                patch.setattr(session, "save", lambda: next(saves)())
            session.grow("table", 2, reserve=0)
        restart_from(cluster, backup)
        with pytest.raises(sw.StepsLost) as lost:
            session.read("table")
        session.acknowledge(lost.value)
        assert lost.value.losses[-1].undone_drops == ["table"]
        assert np.array_equal(session.read("table"), saved)
        assert [it.name for it in session.variables()] == ["table"]
        session.save()


def test_a_growth_that_has_returned_outlasts_a_fault(tmp_path):
    with running(tmp_path / "cluster", [(1, 0), (0, 1)]) as cluster, cluster.session("ranker") as session:
        training(session, 48).run()
        session.grow("items", 2)
        grown = session.read("items")
        training(session, 96).run()
        inject.kill(cluster.nodes)()
        cluster.wait_until_up()
        with pytest.raises(sw.StepsLost) as lost:
            session.read("items")
        session.acknowledge(lost.value)
        assert np.array_equal(session.read("items"), grown)
