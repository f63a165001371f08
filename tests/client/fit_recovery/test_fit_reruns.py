"""A program that is run again carries on where its loops stood, or says why it cannot."""

import contextlib

import numpy as np
import pytest
from fit_programs import ROWS, Crash, adding, counting, crash, once, write

import stepwise as sw

pytestmark = pytest.mark.filterwarnings(
    "ignore:fit skipped", "ignore:the run has already made", "ignore:a rollback also undid"
)


@pytest.mark.parametrize("name", [None, "train"])
def test_a_program_of_several_passes_makes_each_once_however_often_it_crashes(cluster, folder, name):
    write(folder, id=np.arange(ROWS))
    for crash_at in [(1, 3), (2, 5), (2, 12), None, None]:
        with contextlib.suppress(Crash), cluster.session(folder.name, run="night") as session:
            step, data = counting(session, folder)
            for number in range(3):
                if number:
                    data.restart(session)
                on_result = once(crash_at[1], crash) if crash_at and crash_at[0] == number else None
                sw.fit(step, data, 1, on_result=on_result, name=name)
            assert crash_at is None and (session.read("seen") == 3).all()


@pytest.mark.parametrize("crashed", [0, 1])
def test_a_resumed_loop_puts_its_dataset_back_only_once(cluster, folder, crashed):
    write(folder, id=np.arange(ROWS))
    for on_result in (once(3, crash), None):
        with contextlib.suppress(Crash), cluster.session(folder.name, run="night") as session:
            step, data = counting(session, folder)
            for number in range(2):
                data.restart(session)
                sw.fit(step, data, steps=4, name="warm-up")
                sw.fit(step, data, 1, on_result=on_result if number == crashed else None, name="rest")
            assert (session.read("seen") == 2).all()


def test_a_restart_after_a_loop_has_raised_begins_the_pass_again(session, folder):
    step, data = counting(session, write(folder, id=np.arange(ROWS)))
    with pytest.raises(Crash):
        sw.fit(step, data, 1, on_result=once(4, crash))
    data.restart(session)
    assert sw.fit(step, data).steps == 25


def test_it_does_not_carry_on_from_weights_that_the_program_has_written_again(cluster):
    def program(on_result):
        with cluster.session("written", run="night") as session:
            step = adding(session)
            session.write("total", 1000)
            sw.fit(step, 30, on_result=on_result)

    with pytest.raises(Crash):
        program(once(5, crash))
    with pytest.raises(sw.InvalidRequest, match="has replaced 'total'"):
        program(None)


def descending(session):
    loss = -sw.Graph().variable("weight", ())
    return session.compile(loss, sw.optim.SGD(1).minimize(loss))


@pytest.mark.parametrize("how", ["dropped", "assigned"])
def test_it_does_not_carry_on_from_weights_that_were_set_back_in_another_way(cluster, folder, how):
    with cluster.session(folder.name, run="night") as session:
        sw.fit(descending(session), 30, steps=6)
    with cluster.session(folder.name, run="night") as session:
        if how == "dropped":
            session.drop("weight")
        else:
            session.compile(updates=sw.Graph().variable("weight", ()).assign(0)).run()
        with pytest.raises(sw.InvalidRequest, match="has replaced 'weight'"):
            sw.fit(descending(session), 30)


@pytest.mark.parametrize("how", ["undone write", "undone drop", "reset of a counter"])
def test_it_carries_on_after_a_change_that_leaves_its_training_in_place(cluster, folder, how):
    with cluster.session(folder.name, run="night") as session:
        checkpoint = sw.fit(adding(session), 30, steps=6).checkpoint
    with cluster.session(folder.name, run="night") as session:
        if how == "reset of a counter":
            session.compile(updates=sw.Graph().variable("total", (), "int64").assign(6)).run()
        else:
            session.drop("total") if how == "undone drop" else session.write("total", 0)
            session.restore(checkpoint)
        assert sw.fit(adding(session), 30).resumed_from == 6 and session.read("total") == 30


def test_a_loop_whose_graph_has_changed_says_how_to_go_on(cluster, folder):
    write(folder, id=np.arange(ROWS))
    with cluster.session(folder.name, run="night") as session:
        sw.fit(*counting(session, folder), steps=5)
    with cluster.session(folder.name, run="night") as session:
        changed = counting(session, folder, "later")
        with pytest.raises(sw.KeyConflict, match=r"has run 5 batches.*give this loop a new name"):
            sw.fit(*changed)
        sw.fit(*changed, name="rest")
        assert (session.read("seen") + session.read("later") == 1).all()


@pytest.mark.parametrize(("ran", "advice"), [(2, "leave out the 2 batches"), (4, "it has finished")])
def test_a_loop_whose_graph_has_changed_is_not_told_to_train_its_batches_again(cluster, folder, ran, advice):
    count = sw.Graph().variable("count", (), "int64")
    with cluster.session(folder.name, run="night") as session:
        sw.fit(session.compile(updates=count.add(1)), 4, steps=ran)
    with cluster.session(folder.name, run="night") as session, pytest.raises(sw.KeyConflict, match=advice):
        sw.fit(session.compile(updates=count.add(count * 0 + 1)), 4)
