"""Neither the store nor any shard has a variable's first value, but a graph still does."""

import shutil
from pathlib import Path

import numpy as np
import pytest

import stepwise as sw
from harness import inject
from harness.cluster import running

VALUES = np.arange(100_000)


def reading(session, values):
    return session.compile(sw.Graph().variable("table", values.shape, "int64", values, shards=2).gather([7]))


def test_a_compile_writes_a_lost_first_value_again_if_it_has_the_same_array(tmp_path):
    with running(tmp_path, [(1, 0)]) as cluster:
        session = cluster.session("model")
        step = reading(session, VALUES)
        session.read("table", [0, len(VALUES) - 1])
        restart = inject.kill(cluster.machines)
        (folder,) = Path(cluster.store).glob("workspaces/*/initializers")
        shutil.rmtree(folder)
        restart()
        cluster.wait_until_up()
        with pytest.raises(sw.CheckpointError, match="missing"):
            step.run()
        with pytest.raises(sw.CheckpointError, match="missing"):
            reading(session, VALUES + 1).run()

        reading(session, VALUES)
        assert (session.read("table") == VALUES).all()
        session.save()
        assert session.scrub() == []
        session.close()


def test_a_scalar_whose_first_value_is_lost_can_be_compiled(tmp_path):
    def reading_scalar(session, init):
        return session.compile(sw.Graph().variable("scalar", (), "float32", init) + 0)

    with running(tmp_path, [(1, 0)]) as cluster:
        source, session = cluster.session("source"), cluster.session("model")
        source.compile(updates=sw.Graph().variable("scalar", (), "float32").add(7.0)).run()
        source.save()
        step = reading_scalar(session, sw.init.from_checkpoint("source"))
        assert step.run().value == 7
        restart = inject.kill(cluster.machines)
        (folder,) = Path(cluster.store).glob("workspaces/model*/initializers")
        shutil.rmtree(folder)
        restart()
        cluster.wait_until_up()
        with pytest.raises(sw.CheckpointError, match="missing"):
            step.run()
        with pytest.raises(sw.CheckpointError, match="missing"):
            reading_scalar(session, 0.0).run()
        assert not cluster.panics()
        source.close()
        session.close()
