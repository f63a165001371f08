"""A rollback brings a dropped variable back, and a later variable has taken its room."""

import pytest

import stepwise as sw
from harness import inject
from harness.cluster import running

SHAPE = (40 * 1024, 256)
"""40 MiB, so that a task of 64 MiB has room for one."""


def adding_to(session, name, copies=1, shards=1):
    variable = sw.Graph(copies=copies).variable(name, SHAPE, shards=shards)
    return session.compile(updates=variable.scatter_add([0], 1.0))


def test_the_checkpoint_that_a_fault_goes_back_to_can_be_read(tmp_path):
    with running(tmp_path, [(1, 0)], agent_flags=["--parameter-memory=64MiB"]) as cluster:
        session = cluster.session("model")
        step = adding_to(session, "saved")
        step.run()
        session.save()
        step.run()
        session.drop("saved")
        adding_to(session, "later").run()
        inject.kill(cluster.machines)()
        cluster.wait_until_up()
        with pytest.raises(sw.StepsLost) as lost:
            session.read("later", [0])
        assert lost.value.losses[-1].undone_drops == ["saved"]
        session.acknowledge(lost.value)

        assert (session.read("saved", [0]) == 1).all()
        session.drop("saved")
        assert (session.read("later", [0]) == 0).all()
        session.close()


def test_a_variable_that_has_made_way_gets_room_before_a_second_copy_does(tmp_path):
    with running(tmp_path, [(1, 0), (1, 0)], agent_flags=["--parameter-memory=64MiB"]) as cluster:
        session = cluster.session("model")
        step = adding_to(session, "saved", copies=2)
        step.run()
        session.save()
        step.run()
        session.drop("saved")
        adding_to(session, "later", shards=2).run()
        inject.kill(cluster.machines)()
        cluster.wait_until_up()
        with pytest.raises(sw.StepsLost) as lost:
            session.read("later", [0])
        session.acknowledge(lost.value)
        assert (session.read("saved", [0]) == 1).all()
        assert (session.read("later", [0]) == 0).all()
        session.close()
