"""`sw.fit` takes no step for its own because of how that step's key begins."""

import contextlib
import os
import signal

import pytest
from test_fit_callbacks import lose_the_log
from waiting import eventually, in_a_thread

import stepwise as sw


def adding(session, amount=1):
    return session.compile(updates=sw.Graph().variable("total", (), "int64").add(amount))


def total_after_a_lost_shard(earlier):
    """The total after `earlier` has added 1000 and a loop 30, or None if the loop told of a loss."""
    with sw.local(1, 1, machines=2) as cluster, cluster.session(run="night") as session:
        earlier(adding(session, 1000))
        victims = cluster.nodes("parameter")

        def lose_the_shard(index, _):
            if index == 5 and victims:
                os.kill(victims.pop().pid, signal.SIGKILL)
                eventually(session.losses)

        with contextlib.suppress(sw.StepsLost):
            assert sw.fit(adding(session), 30, 1, 1000, name="train", on_result=lose_the_shard).losses
            return session.read("total")
    return None


def test_it_keeps_an_earlier_loop_of_another_name():
    assert total_after_a_lost_shard(lambda step: sw.fit(step, 1, name="warm-up", final_save=False)) == 1030


@pytest.mark.parametrize(
    "earlier",
    [
        lambda step: sw.fit(step, 1, name="train/warm-up", final_save=False),
        lambda step: step.run(key="night/train/first-weights"),
        lambda step: sw.fit(step, 1, name="train/1", final_save=False),
        lambda step: step.run(key="night/train/00"),
    ],
    ids=["a loop", "a step", "a numbered loop", "a numbered step"],
)
def test_it_keeps_earlier_steps_whose_keys_begin_with_its_name(earlier):
    assert total_after_a_lost_shard(earlier) == 1030


def test_it_does_not_resume_another_runs_loop():
    with sw.local(1, 1) as cluster:
        with cluster.session(run="ranker/monday") as session:
            sw.fit(adding(session, 1000), 5, name="train")
        with cluster.session(run="ranker") as session:
            for _ in range(2):
                with pytest.raises(sw.KeyConflict, match="another run"):
                    sw.fit(adding(session), 5, name="monday/train")
            assert session.read("total") == 5000
            sw.fit(adding(session), 5, name="monday-train")
        with cluster.session(run="ranker/monday") as session:
            assert sw.fit(adding(session, 1000), 7, name="train").resumed_from == 5
            assert session.read("total") == 7005


@pytest.mark.parametrize("index", [2, 4])
def test_it_does_not_take_another_runs_step_for_a_batch(index):
    with sw.local(1, 1) as cluster, cluster.session(run="night") as session, cluster.session() as other:
        sw.fit(adding(session), 2, name="train")
        adding(other, 1000).run(key=f"night/train/{index}")
        with pytest.raises(sw.KeyConflict, match="another run"):
            sw.fit(adding(session), 5, name="train")
        assert session.read("total") == 1002


def test_it_does_not_go_by_another_runs_steps_when_the_log_is_lost():
    with sw.local(1, 1, machines=2) as cluster, cluster.session(run="ranker") as session:
        faults = [lose_the_log]

        def on_result(index, _):
            if index == 1:
                with cluster.session() as other:
                    in_a_thread(lambda: [adding(other, 1000).run(key=f"ranker/train/{n}") for n in range(9)])
                    other.save()
            if index == 5 and faults:
                faults.pop()(cluster)
                eventually(session.losses)

        with pytest.raises(sw.KeyConflict, match="another run"):
            sw.fit(adding(session), 10, 1, None, name="train", on_result=on_result)


@pytest.mark.filterwarnings("ignore:a rollback also undid")
@pytest.mark.parametrize("is_resumed", [False, True])
@pytest.mark.parametrize("fault", ["a restore", "a lost log"])
def test_a_shorter_call_of_a_loop_does_not_accept_the_loss_of_its_later_batches(fault, is_resumed):
    with sw.local(1, 1, machines=2) as cluster, contextlib.ExitStack() as stack:
        session = stack.enter_context(cluster.session(run="night"))
        step, checkpoint = adding(session), session.save()
        sw.fit(step, 6, name="train", final_save=False)
        if fault == "a restore":
            stack.enter_context(cluster.session()).restore(checkpoint)
        else:
            # A new variable waits for a manifest, which then knows of the loop.
            session.read(sw.Graph().variable("spare", ()))
            lose_the_log(cluster)
            eventually(session.losses)
        if is_resumed:
            step = adding(session := stack.enter_context(cluster.session(run="night")))
        for _ in range(2):
            with pytest.raises(sw.StepsLost) as lost:
                sw.fit(step, 2, name="train")
        if fault == "a lost log" and not is_resumed:
            session.acknowledge(lost.value)
        assert sw.fit(step, 6, name="train").steps == 6 and session.read("total") == 6


def test_nor_does_one_whose_batches_turn_out_to_be_fewer():
    with sw.local(1, 1) as cluster, cluster.session(run="night") as session, cluster.session() as operator:
        step, checkpoint = adding(session), session.save()
        sw.fit(step, 6, name="train", final_save=False)
        operator.restore(checkpoint)
        with pytest.raises(sw.StepsLost, match="batches up to 5"):
            sw.fit(step, iter([{}] * 2), name="train")


def test_a_call_that_is_out_of_time_still_runs_the_lost_batches_again():
    with sw.local(1, 1) as cluster, cluster.session(run="night") as session, cluster.session() as operator:
        step, checkpoint = adding(session), session.save()
        sw.fit(step, 100, name="train", steps=6, final_save=False)
        operator.restore(checkpoint)
        assert sw.fit(step, 100, name="train", seconds=0).steps == 6 and session.read("total") == 6


def test_a_program_that_is_tried_again_reaches_its_longer_call_once_it_has_acknowledged():
    with sw.local(1, 1) as cluster, cluster.session(run="night") as session, cluster.session() as operator:
        step, checkpoint = adding(session), session.save()
        for steps in (2, 4):
            sw.fit(step, 6, name="train", steps=steps, final_save=False)
        operator.restore(checkpoint)
        with pytest.raises(sw.StepsLost, match="past the end of this call") as lost:
            sw.fit(step, 6, name="train", steps=2, final_save=False)
        session.acknowledge(lost.value)
        for steps in (2, 4, 6):
            sw.fit(step, 6, name="train", steps=steps, final_save=False)
        assert session.read("total") == 6
