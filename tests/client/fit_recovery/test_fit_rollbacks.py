"""A loop replays what a rollback undid of its own, and raises the loss of anything else."""

import contextlib

import numpy as np
import pytest
from fit_programs import ROWS, Crash, adding, counting, crash, once, wipe_log, write

import stepwise as sw

pytestmark = pytest.mark.filterwarnings(
    "ignore:fit skipped", "ignore:the run has already made", "ignore:a rollback also undid"
)


@pytest.mark.parametrize("at", [10, 19])
@pytest.mark.parametrize("how", ["acknowledges", "restores", "fits"])
def test_it_replays_a_rollback_that_its_callback_has_accepted(cluster, folder, how, at):
    with cluster.session(folder.name) as session, cluster.session(folder.name) as operator:
        step, data = counting(session, write(folder, id=np.arange(ROWS)))
        other, checkpoint = adding(session), session.save()

        def roll_back():
            session.read("seen")
            loss = (session if how == "restores" else operator).restore(checkpoint)
            if how == "acknowledges":
                session.acknowledge(loss)
            elif how == "fits":
                with pytest.raises(sw.InvalidRequest, match="still running"):
                    sw.fit(other, 2, name="evaluation")

        report = sw.fit(step, data, 4, on_result=once(at, roll_back))
        assert (session.read("seen") == 1).all() and report.lost_steps > at and len(report.losses) == 1


def test_a_callback_that_always_restores_ends_the_loop(session):
    step, checkpoint = adding(session), session.save()
    with pytest.raises(sw.StepsLost, match="taken the loop back"):
        sw.fit(step, 10, on_result=lambda index, _: index == 5 and session.restore(checkpoint))


@pytest.mark.parametrize("when", ["during", "before", "before a new session"])
def test_it_raises_the_loss_of_a_step_from_before_it(cluster, folder, when):
    with contextlib.ExitStack() as stack, cluster.session(folder.name) as operator:
        session = stack.enter_context(cluster.session(folder.name, run="night"))
        step, checkpoint = adding(session), session.save()
        session.write("total", 1000)
        roll_back = once(5, lambda: operator.restore(checkpoint))
        if when != "during":
            roll_back(5, None)
        if when == "before a new session":
            step = adding(session := stack.enter_context(cluster.session(folder.name, run="night")))
        with pytest.raises(sw.StepsLost, match="from before this loop") as lost:
            sw.fit(step, 30, on_result=roll_back)
        with pytest.raises(sw.StepsLost):
            step.run()
        session.acknowledge(lost.value)
        session.write("total", 1000)
        assert sw.fit(step, 30).steps == 30 and session.read("total") == 1030


@pytest.mark.parametrize("saves", [True, False])
def test_the_loss_of_the_log_does_not_hide_that_of_a_write_before_it(saves):
    with sw.local(1, 1, machines=2) as cluster, cluster.session(run="night") as session:
        step = adding(session)
        session.write("total", 1000)
        with contextlib.nullcontext() if saves else pytest.raises(sw.StepsLost, match="before this loop"):
            sw.fit(step, 30, 1, 1000 if saves else None, on_result=once(5, lambda: wipe_log(cluster)))
        assert not saves or session.read("total") == 1030


@pytest.mark.parametrize("when", ["during", "before"])
def test_it_raises_the_loss_of_a_step_between_two_calls_of_one_loop(cluster, folder, when):
    with cluster.session(folder.name) as session, cluster.session(folder.name) as operator:
        step = adding(session)
        checkpoint = sw.fit(step, 10, name="train").checkpoint
        session.write("total", 1000)
        roll_back = once(12, lambda: operator.restore(checkpoint))
        if when == "before":
            roll_back(12, None)
        for _ in range(2):
            with pytest.raises(sw.StepsLost, match="from before this loop") as lost:
                sw.fit(step, 20, name="train", on_result=roll_back)
        session.acknowledge(lost.value)
        session.write("total", 1000)
        assert sw.fit(step, 20, name="train").steps == 20 and session.read("total") == 1010


@pytest.mark.parametrize("before", ["nothing", "another loop", "the same loop"])
def test_the_loss_of_the_log_does_not_hide_that_of_an_earlier_programs_write(before):
    with sw.local(1, 1, machines=2) as cluster:
        with cluster.session(run="night") as session:
            step = adding(session)
            if before != "nothing":
                sw.fit(step, 10, name="train" if before == "the same loop" else "other")
            session.write("total", 1000)
        wipe_log(cluster)
        with cluster.session(run="night") as session:
            for _ in range(2):
                with pytest.raises(sw.StepsLost, match="from before this loop") as lost:
                    sw.fit(adding(session), 30, name="train")
            session.acknowledge(lost.value)
            assert sw.fit(adding(session), 30, name="train").steps == 30


@pytest.mark.parametrize("save_every", [1000, None])
def test_it_resumes_when_the_log_is_lost_before_its_first_save(save_every):
    with sw.local(1, 1, machines=2) as cluster:
        with pytest.raises(Crash), cluster.session(run="night") as session:
            sw.fit(adding(session), 30, 1, save_every, on_result=once(5, crash))
        wipe_log(cluster)
        with cluster.session(run="night") as session:
            assert sw.fit(adding(session), 30, 1, save_every).losses and session.read("total") == 30


def test_it_does_not_go_on_from_where_it_stopped_without_an_earlier_programs_write(cluster, folder):
    with cluster.session(folder.name, run="night") as session:
        checkpoint = sw.fit(adding(session), 10).checkpoint
        session.write("total", 1000)
    with cluster.session(folder.name) as operator:
        operator.restore(checkpoint)
    with (
        cluster.session(folder.name, run="night") as session,
        pytest.raises(sw.StepsLost, match="before this"),
    ):
        sw.fit(adding(session), 20)
