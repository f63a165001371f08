"""`sw.fit` does not begin without the steps that other runs took before it."""

import pytest
from test_fit_callbacks import adding, lose_the_log, lose_the_shard
from waiting import eventually

import stepwise as sw

pytestmark = pytest.mark.filterwarnings("ignore:a rollback also undid")


@pytest.fixture
def cluster():
    with sw.local(1, 1, machines=2) as cluster:
        yield cluster


@pytest.mark.parametrize("run", [None, "night"])
@pytest.mark.parametrize("fault", [lose_the_shard, lose_the_log])
def test_it_raises_the_loss_of_another_runs_write_just_before_it(cluster, fault, run):
    with cluster.session(run=run) as session, cluster.session() as other:
        step = adding(session, 1)
        other.write("total", 1000)
        fault(cluster)
        eventually(session.losses)
        for _ in range(2):
            with pytest.raises(sw.StepsLost, match="from before this loop") as lost:
                sw.fit(step, 10)
        session.acknowledge(lost.value)
        assert sw.fit(step, 10).steps == 10


@pytest.mark.parametrize("what", ["an evaluation", "a step that has run again"])
def test_it_goes_on_after_the_loss_of_what_it_does_not_build_on(cluster, what):
    with cluster.session(run="night") as session, cluster.session() as other:
        step, bonus = adding(session, 1), adding(other, 1000)
        checkpoints = [other.save()]

        def roll_back(*_):
            if checkpoints:
                look = other.compile(sw.Graph().variable("total", (), "int64"))
                look.run() if what == "an evaluation" else bonus.run(key="bonus")
                other.restore(checkpoints.pop())

        roll_back()
        if is_redone := what == "a step that has run again":
            bonus.run(key="bonus")
        assert sw.fit(step, 10, 1, None, on_result=roll_back).losses
        assert session.read("total") == 10 + 1000 * is_redone


@pytest.mark.parametrize("run", [None, "night"])
@pytest.mark.parametrize("name", [None, "one loop"])
def test_it_raises_if_the_write_was_lost_with_the_log_between_two_loops(cluster, run, name):
    with cluster.session(run=run) as session, cluster.session() as other:
        step, end = adding(session, 1), 20 if name else 10
        sw.fit(step, 10, name=name)
        other.write("total", 1000)
        lose_the_log(cluster)
        eventually(session.losses)
        for _ in range(2):
            with pytest.raises(sw.StepsLost, match="from before this loop") as lost:
                sw.fit(step, end, name=name)
        session.acknowledge(lost.value)
        session.write("total", 1000)
        sw.fit(step, end, name=name)
        assert session.read("total") == 1010


@pytest.mark.parametrize("earlier", [0, 10])
def test_an_unnamed_loop_goes_on_if_the_log_is_lost_before_its_first_step_but_after_it_began(
    cluster, earlier
):
    with cluster.session() as session:
        step, faults = adding(session, 1), [lose_the_log]
        if earlier:
            sw.fit(step, earlier)

        def make(_):
            if faults:
                faults.pop()(cluster)
                eventually(session.losses)
            return {}

        assert sw.fit(step, make, steps=10).losses
        assert session.read("total") == earlier + 10
