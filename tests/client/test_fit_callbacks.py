"""While `sw.fit` runs, its session refuses other changes, so no fault can lose, repeat or misplace one."""

import contextlib
import functools
import itertools
import os
import shutil
import signal
from concurrent.futures import Future

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from waiting import eventually, in_a_thread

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


def mixing(session):
    """A step whose total shows the order in which it was fed."""
    g = sw.Graph()
    total = g.variable("total", (), "int64")
    return session.compile(updates=total.assign((total * 31 + g.input("x", (), "int64")) % 1_000_003))


def mixed(values):
    return functools.reduce(lambda total, x: (total * 31 + x) % 1_000_003, values, 0)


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


def refusing(session, monkeypatch, key):
    """The step with this key fails once for the cluster's reasons, and so do those behind it."""
    submit, errors = session._submit, [sw.Unavailable("no leader")]

    def submit_or_refuse(handle, given, *rest):
        if given == key and errors:
            return session._refuse(key, errors.pop())
        return submit(handle, given, *rest)

    monkeypatch.setattr(session, "_submit", submit_or_refuse)


def refused(change, match="between two loops"):
    """Tries a change whenever it is called, and counts the refusals."""

    def attempt(*_):
        with pytest.raises(sw.InvalidRequest, match=match):
            change()
        attempt.count += 1

    attempt.count = 0
    return attempt


def changes(session):
    """Each way to make one, by name."""
    bonus, g = adding(session, 1000), sw.Graph()
    session.read(g.variable("table", (1 << 19,)), [0])
    auc = sw.metrics.StreamingAUC(g, "auc")
    return {
        "run": bonus.run,
        "keyed": lambda: bonus.run(key="change"),
        "submit": bonus.submit,
        "write": lambda: session.write("total", 1005),
        "upload": lambda: session.write("table", 1.0),
        "other variable": session.compile(updates=g.variable("best", (), "float64").assign(auc.result())).run,
        "drop": lambda: session.drop("table"),
        "thread": lambda: in_a_thread(bonus.run),
    }


@pytest.mark.parametrize("by_itself", [False, True])
@pytest.mark.parametrize(
    "how", ["run", "keyed", "submit", "write", "upload", "other variable", "drop", "thread"]
)
def test_a_callbacks_change_is_refused_and_a_rollback_loses_nothing(session, operator, how, by_itself):
    change = changes(session)[how]
    night = Night(session, session if by_itself else operator, attempt := refused(change))
    assert sw.fit(adding(session, 1), 10, 1, None, on_result=night).losses and attempt.count
    assert (session.read("total"), session.read("table", [0])) == (10, 0) and len(session.history()) == 10
    change()


def test_a_serial_session_refuses_the_same():
    with sw.serial() as session:
        attempts = [refused(change) for change in changes(session).values()]
        sw.fit(adding(session, 1), 1, on_result=lambda *_: [attempt() for attempt in attempts])
        assert all(attempt.count for attempt in attempts) and session.read("total") == 1


@pytest.mark.parametrize("fault", [lose_the_shard, lose_the_log])
def test_a_change_after_the_callbacks_save_is_refused_and_a_fault_loses_nothing(fault):
    with sw.local(1, 1, machines=2) as cluster, cluster.session(run="night") as session:
        bonus, faults = refused(adding(session, 1000).run), [fault]

        def on_result(index, _):
            if index == 4:
                session.save()
                bonus()
            if index == 7 and faults:
                faults.pop()(cluster)
                eventually(session.losses)

        assert sw.fit(adding(session, 1), 10, 1, None, on_result=on_result).losses
        assert bonus.count and session.read("total") == 10


@pytest.mark.parametrize("name", [None, "inner"])
@pytest.mark.parametrize("call", [lambda it: it(), in_a_thread])
def test_a_second_loop_on_the_session_is_refused(session, operator, call, name):
    bonus = adding(session, 1000)
    inner = refused(lambda: call(lambda: sw.fit(bonus, 1, name=name)), "still running")
    assert sw.fit(adding(session, 1), 10, 2, None, on_result=Night(session, operator, inner)).losses
    assert inner.count and session.read("total") == 10
    assert sw.fit(bonus, 1, name=name).steps == 1 and session.read("total") == 1010


def test_a_refusal_ends_the_loop_and_the_change_can_be_made_before_it_goes_on(session):
    step, bonus = adding(session, 1), adding(session, 1000)
    with pytest.raises(sw.InvalidRequest, match=r"'total' cannot be changed.*sw\.when"):
        sw.fit(step, 10, 1, on_result=lambda index, _: index == 4 and bonus.run())
    bonus.run()
    assert sw.fit(step, 10).resumed_from == 5 and session.read("total") == 1010


def test_the_loops_own_dataset_and_metric_cannot_be_changed_as_an_evaluations_can(tmp_path):
    pq.write_table(pa.table({"score": [0.2, 0.9] * 5, "label": [0.0, 1.0] * 5}), tmp_path / "part.parquet")
    with sw.local(1, 1, read_roots=tmp_path) as cluster, cluster.session(run="night") as session:
        g = sw.Graph()
        data = sw.data.parquet(g, "rows", tmp_path, {"score": "float32", "label": "float32"}, 2)
        auc, batch = sw.metrics.StreamingAUC(g, "auc"), data.batch()
        step = session.compile(updates=auc.update(batch["label"], batch["score"]))
        peek, reset = session.compile(batch["score"]), session.compile(updates=auc.reset())
        attempts = [refused(it) for it in (peek.run, reset.run, lambda: data.restart(session))]
        assert sw.fit(step, data, 1, on_result=lambda *_: [attempt() for attempt in attempts]).steps == 5
        assert all(attempt.count == 5 for attempt in attempts) and session.read(auc.counts).sum() == 10


def test_another_models_buffer_is_no_part_of_an_evaluation(session):
    g = sw.Graph()
    running_mean = g.variable("teacher/running_mean", (), trainable=False)
    g._side_effects.add(running_mean.name)
    attempt = refused(session.compile(updates=running_mean.add(1)).run)
    assert sw.fit(adding(session, 1), 1, on_result=attempt).steps == attempt.count


def scheduled(session, fault=int, at=None):
    """Changes a rate at every batch, in the step. The result shows the order of all the steps."""
    g = sw.Graph()
    total, rate = g.variable("total", (), "int64"), g.variable("rate", (), "int64")
    updates = [total.assign((total * 31 + rate) % 1_000_003)]
    with sw.when((index := g.input("index", (), "int64")) % 7 != 4):
        updates.append(rate.assign(index + 1))
    faults, step = [fault], session.compile(updates=updates)

    def on_result(index, _):
        if index == 20 and faults:
            session.save()
        if index == at and faults:
            session.read(total)
            faults.pop()()

    report = sw.fit(step, lambda index: {"index": index}, 16, None, steps=60, on_result=on_result)
    assert bool(report.losses) == (at is not None)
    return session.read(total), session.read(rate)


@pytest.mark.parametrize("fault", [lose_the_shard, lose_the_log])
@pytest.mark.parametrize("at", [25, 50])
def test_changes_at_every_batch_end_as_in_a_serial_run(fault, at):
    with sw.local(1, 1, machines=2) as cluster, cluster.session() as session, sw.serial() as serial:
        assert scheduled(session, lambda: (fault(cluster), eventually(session.losses)), at) == scheduled(
            serial
        )


@pytest.mark.parametrize("who", ["function", "iterator", "on_result"])
@pytest.mark.parametrize("fault", [refusing, losing_an_answer])
@pytest.mark.parametrize("how", ["run", "submit", "write"])
def test_no_change_passes_a_batch_that_is_retried(session, monkeypatch, how, fault, who):
    step, look = mixing(session), session.compile(sw.Graph().variable("total", (), "int64"))
    attempt = refused(changes(session)[how], "between two loops|function of the index")

    def make(index):
        if index == 6:
            if who != "iterator":
                with contextlib.suppress(sw.Unavailable):
                    look.run()
            attempt()
        return {"x": index}

    fault(session, monkeypatch, "night/fit0/5")
    batches = {"iterator": map(make, range(10)), "function": make}.get(who, [{"x": x} for x in range(10)])
    on_result = (lambda index, _: make(index + 4)) if who == "on_result" else None
    assert sw.fit(step, batches, 4, None, on_result=on_result, steps=10).retries
    assert attempt.count and session.read("total") == mixed(range(10))


@pytest.mark.parametrize("who", ["on_result", "the function"])
def test_batches_keep_their_order_though_the_program_has_caught_a_failure(session, monkeypatch, who):
    step, look = mixing(session), session.compile(sw.Graph().variable("total", (), "int64"))

    def log(*_):
        with contextlib.suppress(sw.Unavailable):
            look.run()

    refusing(session, monkeypatch, "night/fit0/5")
    make = lambda index: (who == "the function" and log()) or {"x": index}  # noqa: E731
    assert sw.fit(step, make, 4, None, steps=10, on_result=log if who == "on_result" else None).retries
    assert session.read("total") == mixed(range(10))


@pytest.mark.parametrize("is_iterator", [True, False])
@pytest.mark.parametrize("at", [0, 4])
def test_a_loop_that_resumes_has_no_change_to_repeat_with_a_batch(session, is_iterator, at):
    step, attempt = adding(session, 1), refused(adding(session, 1000).run, "function of the index|two loops")

    def make(index):
        return (index == at and attempt()) or {}

    for steps in (5, 10):
        sw.fit(step, map(make, range(10)) if is_iterator else make, steps=steps, name="train")
    assert attempt.count and session.read("total") == 10


def test_a_program_that_could_crash_before_its_callbacks_change_is_refused_if_it_does_not(cluster):
    with cluster.session("crashing", run="night") as session:
        bonus = adding(session, 1000)
        with pytest.raises(sw.InvalidRequest, match="between two loops"):
            sw.fit(adding(session, 1), 10, 1, on_result=lambda index, _: index == 4 and bonus.run())
        assert session.read("total") == 5


@pytest.mark.parametrize("crash_at", [3, 4, 5, 9])
def test_a_keyed_change_between_two_loops_is_made_once_wherever_the_program_crashes(cluster, crash_at):
    for at in (crash_at, -1):
        with contextlib.suppress(ZeroDivisionError), cluster.session(f"crash-{crash_at}", "night") as session:
            step, crash = adding(session, 1), lambda index, _, at=at: 1 / (index - at)
            sw.fit(step, 10, 1, steps=5, name="train", on_result=crash)
            adding(session, 1000).run(key="bonus")
            sw.fit(step, 10, 1, name="train", on_result=crash)
            total = session.read("total")
    assert total == 1010


@pytest.mark.parametrize("how", ["run", "submit", "read", "save", "compile"])
def test_an_iterator_may_not_use_the_session_and_a_function_outlives_the_fault(session, monkeypatch, how):
    step, total = mixing(session), sw.Graph().variable("total", (), "int64")
    look = session.compile(total)
    uses = {"run": look.run, "submit": look.submit, "read": lambda: session.read(total), "save": session.save}
    use = uses.get(how, lambda: session.compile(total + 1))

    def make(index):
        if index == 6:
            use()
            look.submit(key="look").result()
        return {"x": index}

    with pytest.raises(sw.InvalidRequest, match="function of the index"):
        sw.fit(step, map(make, range(10)), 4, None)
    refusing(session, monkeypatch, "look")
    report = sw.fit(step, make, 4, None, steps=10)
    assert (report.resumed_from, report.retries) == (6, 1) and session.read(total) == mixed(range(10))


@pytest.mark.parametrize("is_iterator", [True, False])
def test_it_goes_back_when_its_callback_has_restored(session, is_iterator):
    make, night = lambda index: {"x": index}, Night(session, session, int)
    batches = map(make, range(12)) if is_iterator else make
    assert sw.fit(mixing(session), batches, 1, None, steps=12, on_result=night).losses
    assert session.read("total") == mixed(range(12))


def test_it_goes_back_when_its_function_has_restored(session):
    step, saved = mixing(session), [session.save()]

    def make(index):
        if index == 6 and saved:
            session.restore(saved.pop())
        return {"x": index}

    assert sw.fit(step, make, 1, None, steps=10).losses and session.read("total") == mixed(range(10))


def test_a_restore_may_bring_back_batches_that_another_had_undone(session, operator):
    checkpoints, restores = {}, [(2, 5), (6, 1)]

    def on_result(index, _):
        if index in (1, 5) and index not in checkpoints:
            checkpoints[index] = session.save()
        if restores and index == restores[-1][0]:
            operator.restore(checkpoints[restores.pop()[1]])

    report = sw.fit(mixing(session), [{"x": x} for x in range(10)], 1, None, on_result=on_result)
    assert len(report.losses) == 2 and session.read("total") == mixed(range(10))


def test_it_does_not_call_back_for_a_batch_that_the_callback_has_undone(session):
    checkpoints, seen = [session.save()], []

    def on_result(index, _):
        seen.append(index)
        if index == 7 and checkpoints:
            session.read("total")
            session.restore(checkpoints.pop())

    assert sw.fit(adding(session, 1), 10, 4, None, on_result=on_result).losses
    assert seen == [*range(8), *range(10)] and session.read("total") == 10


def fetching_much(session):
    total = sw.Graph().variable("total", (), "int64")
    return session.compile(total + np.zeros(1 << 14, np.int64), total.add(1))


def test_it_calls_back_for_batches_whose_results_the_cluster_no_longer_has(session, operator):
    night, seen = Night(session, operator, int), set()
    assert sw.fit(
        fetching_much(session), 30, 8, None, on_result=lambda *it: night(*it) or seen.add(it[0])
    ).losses
    assert seen == set(range(30)) and session.read("total") == 30


@pytest.mark.parametrize("has_callback", [True, False])
def test_it_raises_if_its_callback_would_miss_a_result(session, monkeypatch, has_callback):
    step, seen = fetching_much(session), []
    losing_an_answer(session, monkeypatch, "night/fit0/4")
    if has_callback:
        with pytest.raises(sw.ResultExpired, match="batch 4"):
            sw.fit(step, 10, 1, None, on_result=lambda index, _: seen.append(index))
        assert seen == [0, 1, 2, 3]
    assert sw.fit(step, 10, 1, None).steps == 10 and session.read("total") == 10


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
