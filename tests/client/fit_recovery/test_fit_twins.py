"""Two sessions of one run never take the same rows, wherever one of them is paused."""

import contextlib
import pathlib
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from fit_programs import ROWS, counting, once, write
from waiting import in_a_thread

import stepwise as sw

pytestmark = pytest.mark.filterwarnings(
    "ignore:fit skipped", "ignore:the run has already made", "ignore:a rollback also undid"
)


def first_pass(step, data):
    sw.fit(step, data)
    data.restart(step.session)


@pytest.fixture
def twins(cluster, folder):
    """The step and the dataset of a program that has made its first pass, and those of its successor."""
    write(folder, id=np.arange(ROWS))
    with cluster.session(folder.name, run="night") as twin, cluster.session(folder.name, run="night") as new:
        paused, successor = counting(twin, folder), counting(new, folder)
        first_pass(*paused)
        yield paused, successor


@pytest.mark.parametrize("in_flight", [1, 16])
def test_a_paused_program_takes_no_rows_while_its_successor_repeats_a_restart(twins, in_flight):
    paused, successor = twins
    with pytest.raises(sw.InvalidRequest, match="has taken over"):
        sw.fit(*paused, in_flight, on_result=once(2, lambda: in_a_thread(lambda: first_pass(*successor))))
    sw.fit(*successor)
    assert (successor[0].session.read("seen") == 2).all()


def test_a_paused_program_goes_on_once_its_successor_has_put_the_dataset_back(twins):
    paused, successor = twins
    catch_up = lambda: (first_pass(*successor), sw.fit(*successor, steps=9))  # noqa: E731
    assert sw.fit(*paused, 1, on_result=once(5, lambda: in_a_thread(catch_up))).steps == 20
    assert (paused[0].session.read("seen") == 2).all()


def test_a_program_that_was_paused_after_a_restart_takes_no_rows_of_its_successors(twins):
    paused, successor = twins
    sw.fit(*successor)
    for go_on in (paused[0].run, lambda: sw.fit(*paused)) * 2:
        with pytest.raises(sw.InvalidRequest, match="has taken over"):
            go_on()
    assert (paused[0].session.read("seen") == 1).all()


def test_a_paused_program_does_not_take_its_files_for_new_after_its_successor_has_read_older_ones(
    cluster, folder
):
    def night(session, name, *stops):
        step, data = counting(session, folder / name, name)
        for stop in stops:
            sw.fit(step, data, steps=stop, name=f"{name}-{stop}")
        return step, data

    write(folder / "monday", id=np.arange(ROWS))
    write(folder / "tuesday", id=np.arange(ROWS), clicked=np.ones(ROWS))
    with cluster.session(folder.name, run="night") as twin, cluster.session(folder.name, run="night") as new:
        night(twin, "monday", None)
        paused = night(twin, "tuesday", 4)
        night(new, "monday", None)
        for _ in range(2):
            with pytest.raises(sw.InvalidRequest, match="has taken over"):
                sw.fit(*paused, name="tuesday-None")
        night(new, "tuesday", 4, None)
        assert (new.read("tuesday") == 1).all()


def test_new_files_begin_at_their_first_batch_whichever_session_moved_the_old_ones(twins, folder):
    paused, successor = twins
    first_pass(*successor)
    session = paused[0].session
    sw.fit(*counting(session, write(folder / "_new", id=np.arange(ROWS), clicked=np.ones(ROWS)), "new"))
    assert (session.read("new") == 1).all()


def test_a_restart_that_was_paused_does_not_move_the_dataset_under_a_loop(cluster, twins, monkeypatch):
    (step, data), (other, others) = twins
    record, begun, moved = others._record, threading.Event(), threading.Event()

    def pause_once(*arguments):
        monkeypatch.undo()
        training.start()
        begun.wait()
        record(*arguments)

    def train():
        with cluster.session(step.session.workspace, run="night") as session:
            third = counting(session, pathlib.Path(data._folder))
            with contextlib.suppress(sw.InvalidRequest):
                sw.fit(*third, 1, name="last", on_result=once(2, lambda: (begun.set(), moved.wait())))

    training = threading.Thread(target=train)
    monkeypatch.setattr(others, "_record", pause_once)
    try:
        others.restart(other.session)
    finally:
        moved.set()
        training.join()
    assert step.session.read("seen").max() == 2


@pytest.fixture
def half_restarted(cluster, folder):
    """A program that has claimed its dataset to restart it, and the step and the dataset of its successor."""
    write(folder, id=np.arange(ROWS))
    with cluster.session(folder.name, run="night") as twin, cluster.session(folder.name, run="night") as new:
        step, data = counting(twin, folder)
        sw.fit(step, data, steps=5, name="warm-up")
        data._claim(twin, moves=True)
        yield (twin, data), counting(new, folder)


def test_a_loop_notices_a_restart_that_lands_just_before_its_claim(half_restarted, monkeypatch):
    (twin, twins_data), (step, data) = half_restarted
    claim = data._claim

    def move_first(*arguments, **options):
        found = f"5-{twins_data._pass().order % 2**64:x}"
        plan, state = twins_data._plan(twin, lambda *found: sw.data.passes.afresh(*found, 0))
        key = f"night/{twins_data._move_label()}-{found}-0"
        in_a_thread(lambda: twins_data._record(twin, plan, state, key))
        claim(*arguments, **options)

    monkeypatch.setattr(data, "_claim", move_first)
    with pytest.raises(sw.InvalidRequest, match="has taken over"):
        sw.fit(step, data, name="rest")


def test_a_loop_does_not_take_its_own_unconfirmed_claim_for_anothers(half_restarted, monkeypatch):
    _, (step, data) = half_restarted
    run = step.session._run

    def lose_the_answer(handle, key, *arguments):
        monkeypatch.undo()
        run(handle, key, *arguments)
        raise sw.OutcomeUnknown("the answer was lost", key)

    monkeypatch.setattr(step.session, "_run", lose_the_answer)
    assert sw.fit(step, data, name="rest").retries == 1 and (step.session.read("seen") == 1).all()


def test_a_loop_does_not_put_its_dataset_back_behind_batches_that_have_run_meanwhile(
    cluster, twins, monkeypatch
):
    paused, (step, data) = twins
    sw.fit(*paused, steps=3, name="second")
    data.restart(step.session)
    with cluster.session(step.session.workspace, run="night") as session:
        third, claim = counting(session, pathlib.Path(data._folder)), data._claim

        def train_first(*arguments, **options):
            monkeypatch.undo()
            in_a_thread(lambda: [third[0].run(key=f"night/second/{index}") for index in (3, 4)])
            claim(*arguments, **options)

        sw.fit(*third, steps=3, name="second")
        monkeypatch.setattr(data, "_claim", train_first)
        sw.fit(step, data, name="second")
    assert (step.session.read("seen") == 2).all()


@pytest.mark.parametrize("how", ["step", "fit"])
@pytest.mark.parametrize("restorer", ["itself", "an operator", "its successor"])
def test_claims_that_a_restore_brings_back_do_not_stop_a_runs_only_session(cluster, folder, restorer, how):
    def restore(checkpoint):
        session.acknowledge((operator if restorer == "an operator" else session).restore(checkpoint))

    with cluster.session(folder.name) as operator, contextlib.ExitStack() as stack:
        session = stack.enter_context(cluster.session(folder.name, run="night"))
        step, data = counting(session, write(folder, id=np.arange(ROWS)))
        early = sw.fit(step, data, steps=5, name="first").checkpoint
        data.restart(session)
        late = sw.fit(step, data, steps=3, name="second").checkpoint
        if restorer == "its successor":
            session.close()
            step, data = counting(
                session := stack.enter_context(cluster.session(folder.name, "night")), folder
            )
        restore(early)
        sw.fit(step, data, steps=1, name="trial", save_every=None, final_save=False)
        restore(late)
        sw.fit(step, data, name="third") if how == "fit" else [step.run() for _ in range(17)]
        assert np.bincount(session.read("seen")).tolist() == [0, 150, 50]


def test_a_step_takes_no_rows_after_a_claim_that_has_the_number_of_one_that_was_undone(twins):
    (step, data), (other, others) = twins
    checkpoint = step.session.save()
    data.restart(step.session)
    step.session.acknowledge(other.session.restore(checkpoint))
    others.restart(other.session)
    with pytest.raises(sw.InvalidRequest, match="has taken over"):
        step.run()


def test_programs_that_run_side_by_side_make_each_pass_once(cluster, folder):
    write(folder, id=np.arange(ROWS))

    def program():
        with cluster.session(folder.name, run="night") as session:
            step, data = counting(session, folder)
            for _ in range(3):
                data.restart(session)
                sw.fit(step, data, 4, steps=5, name="warm-up", final_save=False)
                sw.fit(step, data, 4, name="rest", final_save=False)
            return session.read("seen")

    with ThreadPoolExecutor(3) as pool:
        outcomes = [future.exception() for future in [pool.submit(program) for _ in range(3)]]
    assert all(outcome is None or "has taken over" in str(outcome) for outcome in outcomes), outcomes
    assert (program() == 3).all()
