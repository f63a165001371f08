"""`sw.fit` does not train on without the steps that its callback has run."""

import contextlib
import functools
import itertools
import os
import shutil
import signal
import threading
from concurrent.futures import Future, ThreadPoolExecutor

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from known_issues import expect_fixed, known_issue
from waiting import eventually

import stepwise as sw

pytestmark = pytest.mark.filterwarnings("ignore:a rollback also undid")


def adding(session, amount):
    return session.compile(updates=sw.Graph().variable("total", (), "int64").add(amount))


def lose_the_shard(cluster):
    os.kill(cluster.nodes("parameter")[0].pid, signal.SIGKILL)


def lose_the_log(cluster):
    (master,) = cluster.nodes("master")
    os.kill(master.pid, signal.SIGKILL)
    eventually(lambda: cluster.nodes("master")[0].pid is None)
    shutil.rmtree(master.data)
    cluster.restart(master)


@pytest.mark.parametrize("fault", [lose_the_shard, lose_the_log])
def test_a_step_that_its_callback_ran_after_a_save_is_run_again_or_its_loss_is_raised(fault):
    with sw.local(1, 1, machines=2) as cluster, cluster.session(run="night") as session:
        bonus, faults = adding(session, 1000), [fault]

        def on_result(index, _):
            if index == 4:
                session.save()
                bonus.run()
            if index == 7 and faults:
                faults.pop()(cluster)
                eventually(session.losses)

        with contextlib.suppress(sw.StepsLost):
            assert sw.fit(adding(session, 1), 10, 1, None, on_result=on_result).losses
            assert session.read("total") == 1010


@pytest.fixture(scope="module")
def cluster():
    with sw.local(1, 1) as cluster:
        yield cluster


@pytest.fixture
def session(cluster, request):
    with cluster.session(request.node.name, run="night") as opened:
        yield opened


@pytest.fixture
def operator(cluster, session):
    with cluster.session(session.workspace) as opened:
        yield opened


class Night:
    """A callback that saves at batch 4, does `action` at batch `at`, and goes back at batch 7."""

    def __init__(self, session, restorer, action, at=4, saved=None):
        self.checkpoint = saved
        self.session, self.restorers, self.action, self.at = session, [restorer], action, at

    def __call__(self, index, _):
        if index == 4 and self.restorers:
            self.checkpoint = self.session.save()
        if index == self.at:
            self.action()
        if index == 7 and self.restorers:
            self.session.read("total")
            self.restorers.pop().restore(self.checkpoint)


@pytest.mark.parametrize("by_itself", [False, True])
@pytest.mark.parametrize("how", ["run", "submit", "write", "fit"])
def test_it_runs_the_step_again_whoever_accepted_the_loss_and_however_it_was_made(
    session, operator, how, by_itself
):
    step, bonus = adding(session, 1), adding(session, 1000)
    change = {
        "run": bonus.run,
        "submit": bonus.submit,
        "write": lambda: session.write("total", 1005),
        "fit": lambda: sw.fit(bonus, 1, name="bonus", save_every=None, final_save=False),
    }[how]
    night = Night(session, session if by_itself else operator, change)
    assert sw.fit(step, 10, 1, None, on_result=night).losses
    assert session.read("total") == 1010


def uploading(session):
    """A change that cannot be run again."""
    session.read(sw.Graph().variable("table", (1 << 19,)), [0])
    return lambda: session.write("table", 1.0)


@pytest.mark.parametrize("by_itself", [False, True])
@pytest.mark.parametrize("what", ["an upload", "a metric", "a drop", "a later change"])
def test_it_raises_for_a_step_that_it_cannot_run_again_in_its_place(session, operator, what, by_itself):
    step, bonus, g = adding(session, 1), adding(session, 1000), sw.Graph()
    best = session.compile(
        updates=g.variable("best", (), "float64").assign(sw.metrics.StreamingAUC(g, "auc").result())
    )
    change = {
        "an upload": uploading(session),
        "a metric": best.run,
        "a drop": lambda: (bonus.run(), session.drop("table")),
        "a later change": bonus.run,
    }[what]
    by_itself |= what == "a later change"
    night = Night(session, session if by_itself else operator, change)

    def on_result(index, result):
        night(index, result)
        if index == 7 and what == "a later change":
            bonus.run()

    for _ in range(1 if by_itself else 2):
        with pytest.raises(sw.StepsLost, match="on_result, for batch 4") as lost:
            sw.fit(step, 10, 1, None, on_result=on_result)
    session.acknowledge(lost.value)
    assert session.read("total") == (1005 if what == "a later change" else 5)
    session.write("total", 1005)
    assert sw.fit(step, 10, 1, None, on_result=Night(session, operator, int, saved=session.save())).losses
    assert session.read("total") == 1010


def test_it_runs_the_step_of_a_batch_that_was_in_flight_at_the_save(session, operator):
    night = Night(session, operator, adding(session, 1000).run, at=6)
    assert sw.fit(adding(session, 1), 30, 4, None, on_result=night).losses
    assert session.read("total") == 1030


def scheduled(session, fault=int, at=None):
    """Trains so that the result shows the order of all the steps, and gives that."""
    g = sw.Graph()
    total, rate = g.variable("total", (), "int64"), g.variable("rate", (), "int64")
    step = session.compile(updates=total.assign((total * 31 + rate) % 1_000_003))
    faults = [fault]

    def on_result(index, _):
        session.write(rate, index + 1)
        if index == 20 and faults:
            session.save()
        if index == at and faults:
            faults.pop()()

    assert bool(sw.fit(step, 60, 16, None, on_result=on_result).losses) == (at is not None)
    return session.read(total), session.read(rate)


@pytest.mark.parametrize("fault", [lose_the_shard, lose_the_log])
@pytest.mark.parametrize("at", [25, 50])
def test_changes_at_every_batch_end_as_in_a_serial_run(fault, at):
    with sw.local(1, 1, machines=2) as cluster, cluster.session() as session, sw.serial() as serial:
        assert scheduled(session, lambda: (fault(cluster), eventually(session.losses)), at) == scheduled(
            serial
        )


def mixing(session):
    """A step whose total shows the order in which it was fed."""
    g = sw.Graph()
    total = g.variable("total", (), "int64")
    return session.compile(updates=total.assign((total * 31 + g.input("x", (), "int64")) % 1_000_003))


def mixed(values):
    return functools.reduce(lambda total, x: (total * 31 + x) % 1_000_003, values, 0)


def test_it_runs_steps_again_in_the_order_submitted_though_their_answers_came_in_another(
    session, operator, monkeypatch
):
    step, overtaken, submit = mixing(session), threading.Event(), session._submit

    def submit_with_late_answer(handle, key, feeds, unless, finish):
        return submit(handle, key, feeds, unless, lambda it: overtaken.wait() and finish(it))

    def change():
        buffer = np.array(100)
        with monkeypatch.context() as patch:
            patch.setattr(session, "_submit", submit_with_late_answer)
            step.submit({"x": buffer})
        buffer[...] = 200
        try:
            step.run({"x": buffer})
        finally:
            overtaken.set()
        buffer[...] = 300

    night = Night(session, operator, change)
    assert sw.fit(step, [{"x": x} for x in range(10)], 1, None, on_result=night).losses
    assert session.read("total") == mixed([*range(5), 100, 200, *range(5, 10)])


def test_a_second_rollback_keeps_the_steps_of_the_callback_and_the_iterator_in_their_places(
    session, operator
):
    step, checkpoints, saves = mixing(session), [], [5, 2]

    def batches():
        for x in range(15):
            if x == 10:
                step.run({"x": 200})
            yield {"x": x}

    def on_result(index, _):
        if saves and index == saves[-1] and not checkpoints:
            saves.pop()
            checkpoints.append(session.save())
        if index == 5:
            step.run({"x": 100})
        if index == 12 and checkpoints:
            operator.restore(checkpoints.pop())

    assert len(sw.fit(step, batches(), 1, None, on_result=on_result).losses) == 2
    assert session.read("total") == mixed([*range(6), 100, *range(6, 10), 200, *range(10, 15)])


def test_it_does_not_bring_back_a_change_that_the_callback_tried_and_took_back(session):
    bonus = adding(session, 1000)

    def on_result(index, _):
        if index == 4:
            checkpoint = session.save()
            bonus.run()
            session.restore(checkpoint)

    with pytest.raises(sw.StepsLost, match="on_result, for batch 4"):
        sw.fit(adding(session, 1), 10, 1, None, on_result=on_result)
    assert session.read("total") == 5


@pytest.mark.parametrize("is_one_graph", [True, False])
def test_constants_count_once_towards_what_it_keeps(session, operator, monkeypatch, is_one_graph):
    monkeypatch.setattr("stepwise._session.side_steps.MOST_KEPT_BYTES", 1 << 20)

    def filling():
        return session.compile(updates=sw.Graph().variable("v", (1 << 16,), "int64").add(np.arange(1 << 16)))

    fill = filling()
    night = Night(session, operator, lambda: [(fill if is_one_graph else filling()).run() for _ in range(3)])
    with contextlib.nullcontext() if is_one_graph else pytest.raises(sw.StepsLost, match="for batch 4"):
        assert sw.fit(adding(session, 1), 10, 1, None, on_result=night).losses
        assert session.read("v")[1] == 3


@pytest.mark.parametrize("is_the_loops_graph", [True, False])
@pytest.mark.parametrize("length", [1 << 16, 1 << 22])
def test_first_values_count_towards_what_it_keeps(session, operator, monkeypatch, length, is_the_loops_graph):
    monkeypatch.setattr("stepwise._session.side_steps.MOST_KEPT_BYTES", 1 << 18)
    g, other = sw.Graph(), sw.Graph()
    (g if is_the_loops_graph else other).variable("v", (length,), "int64", np.arange(length))
    step = session.compile(updates=g.variable("total", (), "int64").add(1))
    bonus = session.compile(
        updates=(g if is_the_loops_graph else other).variable("total", (), "int64").add(9)
    )
    with contextlib.nullcontext() if is_the_loops_graph else pytest.raises(sw.StepsLost, match="for batch 4"):
        assert sw.fit(step, 10, 1, None, on_result=Night(session, operator, bonus.run)).losses
        assert session.read("total") == 19


def losing_an_answer(session, monkeypatch, key, then=int, skip=0):
    """The step with this key commits and its answer is lost, once it has been submitted `skip` times."""
    submit, times = session._submit, itertools.count()

    def submit_and_lose(handle, given, *rest):
        future = submit(handle, given, *rest)
        if given == key and next(times) == skip:
            future.result()
            then()
            (future := Future()).set_exception(sw.OutcomeUnknown("the link broke", key))
        return future

    monkeypatch.setattr(session, "_submit", submit_and_lose)


def test_a_step_whose_second_answer_was_lost_keeps_its_place(session, operator, monkeypatch):
    step, early = mixing(session), []

    def on_result(index, _):
        if index == 2:
            early.extend([session.save()] * 2)
            step.submit({"x": 100}, key="first").result()
        if index == 5:
            step.run({"x": 200})
        if index == 7 and early:
            operator.restore(early.pop())

    losing_an_answer(session, monkeypatch, "first", lambda: operator.restore(operator.save()), skip=1)
    assert len(sw.fit(step, [{"x": x} for x in range(12)], 4, None, on_result=on_result).losses) == 3
    assert session.read("total") == mixed([*range(6), 100, *range(6, 9), 200, *range(9, 12)])


def test_it_raises_if_a_restore_brings_back_a_step_that_it_would_repeat(session, operator):
    bonus, checkpoints, restores = adding(session, 1000), {}, [(2, 5), (6, 1)]

    def on_result(index, _):
        if index == 4:
            bonus.run()
        if index in (1, 5) and index not in checkpoints:
            checkpoints[index] = session.save()
        if restores and index == restores[-1][0]:
            operator.restore(checkpoints[restores.pop()[1]])

    step = adding(session, 1)
    with pytest.raises(sw.StepsLost, match=r"brought back .* on_result, for batch 4") as lost:
        sw.fit(step, 10, 1, None, on_result=on_result)
    session.acknowledge(lost.value)
    sw.fit(step, 10, 1, None, on_result=on_result)
    assert session.read("total") == 1010


def test_it_raises_if_that_restore_comes_just_as_it_hears_of_the_first(session, operator, monkeypatch):
    bonus, checkpoints, history = adding(session, 1000), {}, session.history

    def go_forward():
        monkeypatch.undo()
        operator.restore(checkpoints[5])
        return history()

    def on_result(index, _):
        if index == 4:
            bonus.run()
        if index in (1, 5) and index not in checkpoints:
            checkpoints[index] = session.save()
        if index == 6 and not session.losses():
            operator.restore(checkpoints[1])
            monkeypatch.setattr(session, "history", go_forward)

    with pytest.raises(sw.StepsLost, match=r"brought back .* on_result, for batch 4"):
        sw.fit(adding(session, 1), 10, 1, None, on_result=on_result)


def test_a_loop_in_its_callback_does_not_overtake_a_batch_that_was_refused(session, operator):
    step, restores = mixing(session), [operator]

    def make(index):
        if index == 3 and restores:
            restores.pop().restore(session.save())
        return {"x": index}

    def on_result(index, _):
        if index == 2:
            sw.fit(step, [{"x": 100}], name="inner")

    assert sw.fit(step, make, 2, None, steps=6, on_result=on_result).losses
    assert session.read("total") == mixed([*range(4), 100, 4, 5])


def changing(step, at, then=int, end=10):
    """A function of the index that runs a step of its own."""

    def make(index):
        if index == at:
            step.run({"x": 100})
            then()
        return {"x": index} if index < end else None

    return make


@pytest.mark.parametrize("is_iterator", [True, False])
def test_it_calls_the_program_no_more_once_that_has_restored(session, is_iterator):
    step = mixing(session)
    make, night = changing(step, 8, end=12), Night(session, session, int)
    assert sw.fit(step, map(make, range(12)) if is_iterator else make, 1, None, on_result=night).losses
    assert session.read("total") == mixed([*range(8), 100, *range(8, 12)])


def test_it_does_not_call_back_for_a_batch_that_the_callback_has_undone(session):
    bonus, checkpoints = adding(session, 1000), [session.save()]

    def on_result(index, _):
        if index == 7 and checkpoints:
            session.read("total")
            session.restore(checkpoints.pop())
        if index == 8:
            bonus.run()

    assert sw.fit(adding(session, 1), 10, 4, None, on_result=on_result).losses
    assert session.read("total") == 1010


def test_its_callback_keeps_its_place_after_the_program_has_seen_a_failure(session, monkeypatch):
    step, failures = mixing(session), []
    monkeypatch.setattr(session, "_streak", lambda: len(failures))

    def on_result(index, _):
        if index == 2:
            failures.append(index)
        if index == 3:
            step.run({"x": 100})

    sw.fit(step, [{"x": x} for x in range(10)], 4, None, on_result=on_result)
    assert session.read("total") == mixed([*range(7), 100, *range(7, 10)])


def test_a_retry_does_not_repeat_the_change_of_a_function_of_the_index(session, monkeypatch):
    step = mixing(session)
    losing_an_answer(session, monkeypatch, "night/fit0/4")
    assert sw.fit(step, changing(step, 6), 4, None).retries
    assert session.read("total") == mixed([*range(6), 100, *range(6, 10)])


def test_a_rollback_does_not_repeat_a_change_that_was_saved_without_its_batch(session, operator):
    step, checkpoints = mixing(session), []

    def on_result(index, _):
        if index == 8 and len(checkpoints) == 1:
            checkpoints.append(operator.restore(checkpoints[0]))

    make = changing(step, 6, lambda: checkpoints.append(session.save()))
    assert sw.fit(step, make, 1, None, on_result=on_result).losses
    assert session.read("total") == mixed([*range(6), 100, *range(6, 10)])


def test_it_runs_again_the_step_that_a_function_ran_as_its_batches_ended(session, operator):
    step = mixing(session)
    assert sw.fit(step, changing(step, 10), 4, None, on_result=Night(session, operator, int)).losses
    assert session.read("total") == mixed([*range(10), 100])


def refusing(session, monkeypatch, key):
    """The step with this key fails once for the cluster's reasons, and so do those behind it."""
    submit, errors = session._submit, [sw.Unavailable("no leader")]

    def submit_or_refuse(handle, given, *rest):
        if given == key and errors:
            return session._refuse(key, errors.pop())
        return submit(handle, given, *rest)

    monkeypatch.setattr(session, "_submit", submit_or_refuse)


class Schedule:
    """A function of the index that sets the rate first, which is all that its ten batches train by."""

    def __init__(self, session, first=lambda _: None):
        g, self.session, self.first = sw.Graph(), session, first
        total, self.rate = g.variable("total", (), "int64"), g.variable("rate", (), "int64")
        self.step = session.compile(updates=total.assign((total * 31 + self.rate) % 1_000_003))
        self.look = session.compile(total)

    def __call__(self, index):
        self.first(index)
        self.session.write(self.rate, index)
        return {} if index < 10 else None

    def log(self, *_):
        with contextlib.suppress(sw.Unavailable):
            self.look.run()


@pytest.mark.parametrize("who", ["on_result", "the function"])
def test_a_batch_keeps_its_rate_though_the_program_has_caught_its_failure(session, monkeypatch, who):
    schedule = Schedule(session, lambda _: who == "the function" and schedule.log())
    refusing(session, monkeypatch, "night/fit0/5")
    on_result = schedule.log if who == "on_result" else None
    assert sw.fit(schedule.step, schedule, 4, None, on_result=on_result).retries
    assert session.read("total") == mixed(range(10))


def test_a_change_does_not_pass_a_batch_whose_failure_the_callback_has_caught(session, monkeypatch):
    step = mixing(session)
    refusing(session, monkeypatch, "night/fit0/5")
    assert sw.fit(step, map(changing(step, 6), range(10)), 4, None, on_result=Schedule(session).log).retries
    assert session.read("total") == mixed([*range(6), 100, *range(6, 10)])


def test_a_batch_keeps_the_rate_that_its_function_set_after_it_had_restored(session):
    schedule = Schedule(session, lambda index: index == 6 and saved and session.restore(saved.pop()))
    saved = [session.save()]
    assert sw.fit(schedule.step, schedule, 1, None).losses
    assert session.read("total") == mixed(range(10))


def test_it_asks_again_for_the_end_if_the_callback_has_restored_and_then_made_a_change(session):
    schedule, bonus = Schedule(session), session.compile(updates=sw.Graph().variable("tries", ()).add(1))
    checkpoints = [session.save()]

    def on_result(index, _):
        if index == 8 and checkpoints:
            session.restore(checkpoints.pop())
            bonus.run()

    assert sw.fit(schedule.step, schedule, 4, None, on_result=on_result).losses
    assert (session.read("total"), session.read("rate")) == (mixed(range(10)), 10)


def test_a_replay_does_not_go_through_all_of_the_programs_steps_for_each_batch(session, operator):
    class Counted(list):
        passes = 0

        def __iter__(self):
            self.passes += 1
            return super().__iter__()

    schedule, steps = Schedule(session), Counted()
    checkpoints = [session.save()]

    def on_result(index, _):
        if index == 9 and checkpoints:
            side_steps = session._notes.side_steps["night/fit0/"]
            steps.extend(side_steps.steps)
            side_steps.steps = steps
            operator.restore(checkpoints.pop())

    assert sw.fit(schedule.step, schedule, 1, None, on_result=on_result).losses
    assert steps.passes < 10


@known_issue("fit_ends_if_its_iterator_meets_a_fault")
def test_a_loop_outlives_a_fault_that_its_iterators_step_meets(session, monkeypatch):
    step = mixing(session)

    def batches():
        for index in range(10):
            if index == 6:
                step.submit({"x": 100}, key="change").result()
            yield {"x": index}

    refusing(session, monkeypatch, "change")
    try:
        sw.fit(step, batches(), 4, None)
    except RuntimeError as error:
        expect_fixed(not isinstance(error.__cause__, sw.Unavailable), f"fit raised: {error}")
        raise
    assert session.read("total") == mixed([*range(6), 100, *range(6, 10)])


@pytest.mark.parametrize(
    ("who", "how"),
    [*itertools.product(["iterator", "on_result"], ["caught", "nobody looked"]), ("function", "caught")],
)
def test_it_raises_if_a_failure_has_misplaced_or_lost_a_change(session, monkeypatch, who, how):
    step, log = mixing(session), Schedule(session).log

    def make(index):
        if index == 6 and how == "caught":
            log()
            step.run({"x": 100})
        elif index == 6:
            step.submit({"x": 100})
        return {"x": index}

    refusing(session, monkeypatch, "night/fit0/5")
    batches = {"iterator": map(make, range(10)), "function": make, "on_result": [{"x": 1}] * 10}[who]
    on_result = (lambda index, _: make(index + 4)) if who == "on_result" else None
    with pytest.raises(RuntimeError, match=f"{who}.*{how}"):
        sw.fit(step, batches, 4, None, on_result=on_result, steps=10)


def test_a_function_that_has_caught_a_lost_answer_does_not_make_its_change_twice(session, monkeypatch):
    step, log, submit, errors = mixing(session), Schedule(session).log, session._submit, [sw.OutcomeUnknown]

    def lose_an_answer(handle, key, *rest):
        future = submit(handle, key, *rest)
        if key == "night/fit0/5" and errors:
            future.result()
            return session._refuse(key, errors.pop()("no answer", key))
        return future

    def make(index):
        log()
        return changing(step, 6)(index)

    monkeypatch.setattr(session, "_submit", lose_an_answer)
    assert sw.fit(step, make, 4, None, steps=10).retries
    assert session.read("total") == mixed([*range(6), 100, *range(6, 10)])


@pytest.mark.parametrize("in_flight", [1, 4])
def test_a_callback_may_submit_its_own_failed_changes_again(session, monkeypatch, in_flight):
    step = mixing(session)

    def on_result(index, _):
        if index == 6 - in_flight:
            step.submit({"x": 100}, key="first")
            if step.submit({"x": 101}).exception():
                step.submit({"x": 100})
                step.submit({"x": 101})

    refusing(session, monkeypatch, "first")
    sw.fit(step, [{"x": x} for x in range(10)], in_flight, None, on_result=on_result)
    assert session.read("total") == mixed([*range(6), 100, 101, *range(6, 10)])


@pytest.mark.parametrize(("in_flight", "at"), [(1, 5), (4, 2), (4, 9)])
def test_a_change_that_failed_unseen_just_before_a_rollback_is_made_again(
    session, operator, monkeypatch, in_flight, at
):
    step = mixing(session)
    checkpoints = [session.save()]

    def on_result(index, _):
        if index == at:
            session.read("total")
            step.submit({"x": 100}, key="change")
            if checkpoints:
                operator.restore(checkpoints.pop())

    refusing(session, monkeypatch, "change")
    assert sw.fit(step, [{"x": x} for x in range(10)], in_flight, None, on_result=on_result).losses
    place = min(at + in_flight, 10)
    assert session.read("total") == mixed([*range(place), 100, *range(place, 10)])


@pytest.mark.filterwarnings("ignore:fit skipped")
def test_a_change_is_not_too_early_for_coming_before_a_skip(tmp_path, monkeypatch):
    pq.write_table(pa.table({"x": [1.0, 2.0, np.nan, 3.0, 4.0, 5.0]}), tmp_path / "part.parquet")

    def train(session):
        g = sw.Graph()
        data = sw.data.parquet(g, "rows", tmp_path, {"x": "float32"}, 1)
        weight = g.variable("weight", (), "float32")
        loss = ((weight - data.batch()["x"]) * weight).sum()
        step = session.compile(loss, sw.optim.SGD(0.1).minimize(loss))
        halve = session.compile(updates=weight.assign(weight * 0.5))

        def on_result(index, _):
            while index == 0 and halve.submit(key="change").exception():
                pass

        assert sw.fit(step, data, 4, None, on_result=on_result, skip_nonfinite=True).skipped_batches == [2]
        return session.read("weight")

    with (
        sw.local(1, 1, read_roots=tmp_path) as cluster,
        cluster.session("calm") as calm,
        cluster.session("troubled") as troubled,
    ):
        refusing(troubled, monkeypatch, "change")
        assert train(troubled) == train(calm)


@known_issue("fit_misplaces_a_change_after_a_failure")
def test_a_rate_that_is_set_once_keeps_its_place_after_a_failure(session, monkeypatch):
    schedule = Schedule(session)

    def make(index):
        if index == 6:
            schedule.log()
            session.write(schedule.rate, 1)
        return {}

    refusing(session, monkeypatch, "night/fit0/5")
    with contextlib.suppress(RuntimeError):
        sw.fit(schedule.step, make, 4, None, steps=10)
        total = session.read("total")
        expect_fixed(total == mixed([0] * 6 + [1] * 4), f"fit went on, and ended with {total}")


@pytest.mark.parametrize("is_iterator", [True, False])
@pytest.mark.parametrize(
    "key", ["change", pytest.param(None, marks=known_issue("fit_resumes_and_repeats_a_batchs_change"))]
)
def test_a_loop_that_resumes_does_not_repeat_the_change_that_made_a_batch(session, key, is_iterator):
    step, bonus = adding(session, 1), adding(session, 1000)

    def make(index):
        if index == 4:
            bonus.run(key=key)
        return {}

    for steps in (5, 10):
        sw.fit(step, map(make, range(10)) if is_iterator else make, steps=steps, name="train")
    total = session.read("total")
    expect_fixed(total == 1010, f"fit asked for the batch again, and ended with {total}")


def fetching_much(session):
    total = sw.Graph().variable("total", (), "int64")
    return session.compile(total + np.zeros(1 << 14, np.int64), total.add(1))


def test_it_calls_back_for_batches_whose_results_the_cluster_no_longer_has(session, operator):
    night = Night(session, operator, adding(session, 1000).run, at=9)
    assert sw.fit(fetching_much(session), 30, 8, None, on_result=night).losses
    assert session.read("total") == 1030


def test_it_raises_if_a_callback_that_makes_changes_has_to_be_left_out(session):
    step, bonus = fetching_much(session), adding(session, 1000)

    def on_result(index, _):
        bonus.run()
        if index == 3:
            # The loop then gets no more than it would if its answer had been lost.
            step.run(key="night/fit0/4")

    with pytest.raises(sw.ResultExpired, match="batch 4"):
        sw.fit(step, 10, 1, None, on_result=on_result)


def test_it_raises_for_a_step_that_the_rollback_refused_and_nobody_waited_for(session, operator):
    bonus = adding(session, 1000)

    def on_result(index, _):
        if index == 4:
            operator.restore(session.save())
            bonus.submit()

    with pytest.raises(sw.StepsLost, match="on_result, for batch 4"):
        sw.fit(adding(session, 1), 10, 1, None, on_result=on_result)


def test_a_later_call_raises_for_the_step_of_one_that_was_interrupted(session, operator):
    step, night = adding(session, 1), Night(session, operator, uploading(session))
    with pytest.raises(ZeroDivisionError):
        sw.fit(step, 10, 1, None, on_result=lambda index, _: night(index, _) or 1 / (index - 7))
    with pytest.raises(sw.StepsLost, match="on_result, for batch 4"):
        sw.fit(step, 10, 1, None)


@pytest.mark.parametrize("is_iterator", [True, False])
def test_a_step_that_made_a_batch_is_run_again(session, operator, is_iterator):
    bonus = adding(session, 1000)

    def make(index):
        if index == 6:
            bonus.run()
        return {}

    batches, night = map(make, range(10)) if is_iterator else make, Night(session, operator, int)
    assert sw.fit(adding(session, 1), batches, 1, None, steps=10, on_result=night).losses
    assert session.read("total") == 1010


@pytest.mark.parametrize("is_iterator", [True, False])
def test_the_step_that_made_the_first_batch_is_not_one_from_before_the_loop(session, operator, is_iterator):
    step, bonus = adding(session, 1), adding(session, 1000)
    checkpoints = [session.save()]

    def make(index):
        if index == 0:
            bonus.run()
        return {}

    def on_result(index, _):
        if index == 3 and checkpoints:
            operator.restore(checkpoints.pop())

    batches = map(make, range(10)) if is_iterator else make
    assert sw.fit(step, batches, 1, None, steps=10, on_result=on_result).losses
    assert session.read("total") == 1010


@pytest.mark.parametrize(("at", "in_flight"), [(3, 1), (5, 1), (7, 1), (3, 4)])
def test_a_step_that_stands_or_whose_batch_runs_again_ends_nothing(session, operator, at, in_flight):
    night = Night(session, operator, adding(session, 1000).run, at)
    assert sw.fit(adding(session, 1), 20, in_flight, None, on_result=night).losses
    assert session.read("total") == 1020


@pytest.mark.parametrize("in_flight", [1, 4])
def test_a_callback_that_evaluates_logs_and_saves_ends_nothing(tmp_path, in_flight):
    pq.write_table(pa.table({"score": [0.2, 0.9], "label": [0.0, 1.0]}), tmp_path / "part.parquet")
    with sw.local(1, 1, read_roots=tmp_path) as cluster, cluster.session(run="night") as session:
        g, keys = sw.Graph(), map(str, itertools.count())
        data = sw.data.parquet(g, "held-out", tmp_path, {"score": "float32", "label": "float32"}, 2)
        auc, batch = sw.metrics.StreamingAUC(g, "auc"), data.batch()
        count = session.compile(updates=auc.update(batch["label"], batch["score"]))
        reset, look = session.compile(updates=auc.reset()), session.compile(g.variable("total", (), "int64"))

        def evaluate():
            data.restart(session)
            reset.run()
            count.run(key=next(keys))
            look.submit()
            session.read("total")

        night = Night(session, session, evaluate)
        assert sw.fit(adding(session, 1), 20, in_flight, 100, on_result=night).losses
        assert session.read("total") == 20


@known_issue("fit_resumes_without_its_callbacks_step")
def test_a_program_that_crashes_before_its_callback_still_makes_the_change(cluster):
    with cluster.session("crashing", run="night") as session, pytest.raises(ZeroDivisionError):
        sw.fit(adding(session, 1), 10, 1, on_result=lambda index, _: 1 / (index - 4))
    with cluster.session("crashing", run="night") as session, contextlib.suppress(sw.Error):
        bonus = adding(session, 1000)
        sw.fit(adding(session, 1), 10, 1, on_result=lambda index, _: index == 4 and bonus.run())
        total = session.read("total")
        expect_fixed(total == 1010, f"fit resumed without the callback's step, and ended with {total}")


@known_issue("fit_misses_a_step_that_its_callback_handed_on")
@pytest.mark.parametrize("to", ["a thread", "a session"])
def test_a_step_that_its_callback_hands_on_is_run_again_or_its_loss_is_raised(session, operator, to):
    bonus = adding(session if to == "a thread" else operator, 1000)
    with ThreadPoolExecutor(1) as pool, contextlib.suppress(sw.StepsLost):
        change = (lambda: pool.submit(bonus.run).result()) if to == "a thread" else bonus.run
        sw.fit(adding(session, 1), 10, 1, None, on_result=Night(session, operator, change))
        total = session.read("total")
        expect_fixed(total == 1010, f"fit went on without the callback's step, and ended with {total}")
