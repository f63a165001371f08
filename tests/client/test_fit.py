"""`sw.fit` runs each batch once and in order, so every run ends with the same number."""

import os
import signal

import numpy as np
import pytest

import stepwise as sw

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
