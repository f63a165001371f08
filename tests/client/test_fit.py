"""`sw.fit` runs each batch once and in order, so every run ends with the same number."""

import concurrent.futures
import contextlib
import itertools
import os
import shutil
import signal
import time

import numpy as np
import pytest
import signals
from waiting import eventually

import stepwise as sw
from harness import inject
from stepwise._session.step import failed

MODULUS = 1_000_003
COUNT = 200


def hasher(session):
    """A step whose variable depends on every feed so far, and on their order."""
    g = sw.Graph()
    state = g.variable("state", (2,), "int64", init=0, shards=2)
    x = g.input("x", (), "int64")
    return session.compile(fetch={"x": x + 0}, updates=state.assign((state * 31 + x + 1) % MODULUS))


def expected(count=COUNT):
    state = 0
    for x in range(count):
        state = (state * 31 + x + 1) % MODULUS
    return [state, state]


def refilled(count=COUNT):
    """An iterator that reuses one array, as loaders do."""
    x = np.zeros((), np.int64)
    for x[()] in range(count):
        yield {"x": x}


SOURCES = {
    "sequence": lambda: [{"x": x} for x in range(COUNT)],
    "function": lambda: lambda index: {"x": index} if index < COUNT else None,
    "iterator": refilled,
}


def once(at, action):
    """A callback that acts the first time that it sees a batch."""
    actions = {at: action}
    return lambda index, _: actions.pop(index, lambda: None)()


def test_it_reports_each_result_in_order_and_saves_at_the_end(session):
    seen = []
    report = sw.fit(
        hasher(session), refilled(), save_every=50, on_result=lambda i, r: seen.append((i, r["x"]))
    )
    assert seen == [(index, index) for index in range(COUNT)]
    assert report.steps == COUNT and report.saves > 1 and report.checkpoint.step == report.last.step
    assert session.read("state").tolist() == expected()


def test_a_second_loop_is_new_work(session):
    count = sw.Graph().variable("count", (), "int64", init=0)
    step = session.compile(updates=count.add(1))
    assert [sw.fit(step, 30).resumed_from for _ in range(2)] == [0, 0]
    assert session.read(count) == 60


def test_a_failed_batch_is_raised(session):
    with pytest.raises(sw.StepFailed, match="input 'x'"):
        sw.fit(hasher(session), [{"x": 0}, {"x": 1}, {"x": 0.5}, {"x": 3}])
    assert session.read("state").tolist() == expected(2)


@pytest.mark.parametrize("source", SOURCES)
def test_it_resumes_after_its_own_crash(cluster, source):
    def crash():
        raise KeyboardInterrupt

    with pytest.raises(KeyboardInterrupt), cluster.session(f"crash-{source}", run="night") as session:
        sw.fit(hasher(session), SOURCES[source](), on_result=once(70, crash))
    with cluster.session(f"crash-{source}", run="night") as session:
        with pytest.raises(sw.KeyConflict):
            sw.fit(hasher(session), [{"x": -1}] * COUNT)
        report = sw.fit(hasher(session), SOURCES[source]())
        assert 70 < report.resumed_from < COUNT
        assert session.read("state").tolist() == expected()


@pytest.mark.parametrize("source", SOURCES)
def test_it_replays_what_a_rollback_undid(cluster, source):
    with cluster.session(f"replay-{source}") as session, cluster.session(f"replay-{source}") as operator:
        saved = []
        save, restore = (
            once(40, lambda: saved.append(operator.save())),
            once(120, lambda: operator.restore(*saved)),
        )
        report = sw.fit(
            hasher(session), SOURCES[source](), save_every=None, on_result=lambda *r: (save(*r), restore(*r))
        )
        assert report.lost_steps > 50 and len(report.losses) == 1
        assert session.read("state").tolist() == expected()


def test_a_night_of_failures_ends_with_the_same_bits():
    with sw.local(2, 2, machines=4, masters=3) as cluster, cluster.session("night") as session:

        def kill_leader():
            os.kill(cluster.leader().pid, signal.SIGKILL)

        def kill_shard():
            home = session.variables()[0].homes[0]
            os.kill(next(node.pid for node in cluster.nodes() if node.name == home), signal.SIGKILL)

        faults = [once(130, kill_leader), once(330, kill_shard)]
        report = sw.fit(
            hasher(session), refilled(500), save_every=100, on_result=lambda *r: [f(*r) for f in faults]
        )
        assert report.lost_steps > 0
        assert session.read("state").tolist() == expected(500)


@contextlib.contextmanager
def shards_frozen(cluster):
    """Stops whole machines, since an agent would restart a frozen task and so lose its shards."""
    nodes = cluster.nodes()
    machines = {node.machine for node in nodes if node.role == "parameter"}
    pids = [node.pid for node in nodes if node.machine in machines]
    try:
        for pid in pids:
            signals.send(pid, signal.SIGSTOP)
        yield
    finally:
        for pid in pids:
            signals.send(pid, signal.SIGCONT)


def test_a_failed_save_does_not_let_new_batches_overtake_failed_ones(monkeypatch):
    with (
        sw.local(2, 1, machines=2, shard_grace=600) as cluster,
        cluster.session() as session,
        contextlib.ExitStack() as outage,
    ):
        saves, start_save = [], session.start_save
        monkeypatch.setattr(session, "start_save", lambda **how: saves.append(start_save(**how)) or saves[-1])

        def freeze():
            session.read("state")
            outage.enter_context(shards_frozen(cluster))

        def thaw():
            concurrent.futures.wait(saves)
            outage.close()
            eventually(lambda: all(machine["up"] for machine in cluster.status()["machines"]))

        # Batches 0 to 4 commit. The next three and a save fail, while the loop is still looking at batch 0.
        freeze_at = once(5, freeze)
        with pytest.warns(RuntimeWarning, match="a checkpoint failed"):
            sw.fit(
                hasher(session),
                lambda index: freeze_at(index, None) or {"x": index},
                in_flight=8,
                save_every=8,
                steps=20,
                on_result=once(0, thaw),
            )
        assert session.read("state").tolist() == expected(20)


def test_a_callback_that_swallows_a_failure_does_not_let_new_batches_overtake_failed_ones():
    with (
        sw.local(2, 1, machines=2, shard_grace=600) as cluster,
        cluster.session() as session,
        contextlib.ExitStack() as outage,
    ):
        step, evaluation = hasher(session), session.compile(sw.Graph().input("x", (), "int64") + 0)

        def freeze():
            session.read("state")
            outage.enter_context(shards_frozen(cluster))

        def evaluate():
            with pytest.raises(sw.Unavailable):
                evaluation.run({"x": 0})
            outage.close()
            eventually(lambda: all(machine["up"] for machine in cluster.status()["machines"]))

        # Batches 0 to 4 commit. The next three fail, while the loop is still looking at batch 0.
        freeze_at = once(5, freeze)
        sw.fit(
            step,
            lambda index: freeze_at(index, None) or {"x": index},
            in_flight=8,
            steps=20,
            on_result=once(0, evaluate),
        )
        assert session.read("state").tolist() == expected(20)


def test_it_shows_the_shards_loading_after_a_rollback(cluster, capsys):
    with (
        cluster.session("loading") as session,
        cluster.session("loading") as operator,
        contextlib.ExitStack() as outage,
        concurrent.futures.ThreadPoolExecutor(1) as thread,
    ):
        step, checkpoint = hasher(session), operator.save()

        def thaw_once_shown():
            with outage:
                eventually(lambda: "Loading" in capsys.readouterr().err)

        def roll_back():
            session.read("state")
            outage.enter_context(shards_frozen(cluster))
            operator._restore(checkpoint.id)
            shown.append(thread.submit(thaw_once_shown))

        shown = []
        sw.fit(step, SOURCES["sequence"](), save_every=None, on_result=once(20, roll_back), progress=True)
        shown[0].result()
        assert session.read("state").tolist() == expected()


def test_it_stops_when_every_save_has_failed_for_as_long_as_its_patience(tmp_path):
    with sw.local(1, 1, store=tmp_path / "store") as cluster, cluster.session() as session:
        step, heals = hasher(session), []
        unmount = once(10, lambda: heals.append(inject.unmount_store(tmp_path / "store")))
        with (
            pytest.warns(RuntimeWarning, match="a checkpoint failed"),
            pytest.raises(sw.CheckpointError, match="every save has failed"),
        ):
            sw.fit(step, lambda index: {"x": index}, 4, 100, on_result=unmount, patience=1, seconds=120)
        heals[0]()
        done = len(session.history())
        report = sw.fit(step, lambda index: {"x": index}, steps=done + 10)
        assert report.checkpoint.step == done + 10 and session.read("state").tolist() == expected(done + 10)


def test_a_save_that_succeeds_renews_its_patience(session, monkeypatch):
    start_save, turns = session.start_save, itertools.count()

    def fail_every_other_time():
        if next(turns) % 2:
            return start_save()
        time.sleep(0.02)
        return failed(sw.CheckpointError("the store is full"))

    monkeypatch.setattr(session, "start_save", fail_every_other_time)
    with pytest.warns(RuntimeWarning, match="the store is full"):
        report = sw.fit(hasher(session), refilled(), 1, 10, patience=0.01, final_save=False)
    assert report.saves and session.read("state").tolist() == expected()


def test_an_iterator_that_has_been_used_up_is_refused(session):
    step, batches = hasher(session), refilled()
    sw.fit(step, batches)
    with pytest.raises(sw.InvalidRequest, match="no batches"):
        sw.fit(step, batches)
    assert sw.fit(step, 0).steps == 0


def test_other_and_shorter_work_is_not_taken_for_a_loop_that_raised(session):
    step, count = hasher(session), sw.Graph().variable("count", (), "int64")
    with pytest.raises(ZeroDivisionError):
        sw.fit(step, refilled(), on_result=once(50, lambda: 1 / 0))
    with pytest.raises(sw.KeyConflict, match="a name of its own"):
        sw.fit(session.compile(updates=count.add(1)), 10)
    sw.fit(step, refilled())
    assert session.read("state").tolist() == expected()


def test_it_counts_what_stands_when_told_to_stop_sooner(session):
    sw.fit(hasher(session), refilled(), steps=70, name="night")
    report = sw.fit(hasher(session), refilled(), steps=50, name="night")
    assert (report.resumed_from, report.steps) == (70, 70)


def unavailable():
    raise sw.Unavailable("for a moment")


def test_a_generator_that_raises_is_not_taken_to_have_ended(session):
    def mined():
        yield from refilled(50)
        unavailable()

    with pytest.raises(RuntimeError, match="iterator of batches raised"):
        sw.fit(hasher(session), mined())
    assert sw.fit(hasher(session), refilled()).resumed_from == 50
    assert session.read("state").tolist() == expected()


def test_a_batch_that_could_not_be_prepared_is_not_skipped(session, monkeypatch):
    step = hasher(session)
    fail, prepare = once(50, unavailable), step._prepare
    monkeypatch.setattr(step, "_prepare", lambda feeds: fail(int(feeds["x"]), None) or prepare(feeds))
    assert sw.fit(step, refilled()).retries == 1
    assert session.read("state").tolist() == expected()


def test_a_callback_that_meets_a_failure_is_called_again(session):
    seen, fail = [], once(50, unavailable)
    sw.fit(hasher(session), refilled(), on_result=lambda index, _: fail(index, None) or seen.append(index))
    assert seen == list(range(COUNT))


def test_a_callback_that_keeps_meeting_another_sessions_loss_ends_the_loop(session):
    def evaluate(*_):
        raise sw.StepsLost("elsewhere", [sw.Loss(1, 0, [], [], True, "elsewhere")])

    with pytest.raises(sw.StepsLost, match="elsewhere"):
        sw.fit(hasher(session), refilled(), on_result=evaluate, patience=0.2)


def test_lost_steps_are_counted_when_the_masters_log_is_gone():
    with sw.local(2, 1, machines=2) as cluster, cluster.session(run="night") as session:

        def wipe():
            session.read("state")
            (master,) = cluster.nodes("master")
            os.kill(master.pid, signal.SIGKILL)
            eventually(lambda: cluster.nodes("master")[0].pid is None)
            shutil.rmtree(master.data)
            cluster.restart(master)

        faults = [once(40, session.save), once(120, wipe)]
        report = sw.fit(
            hasher(session), refilled(), 1, save_every=None, on_result=lambda *r: [f(*r) for f in faults]
        )
        assert [loss.exact for loss in report.losses] == [False] and report.lost_steps == 80
        assert session.read("state").tolist() == expected()
