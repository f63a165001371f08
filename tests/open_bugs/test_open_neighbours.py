"""Open bugs in which a call waits or fails for something that it does not need."""

import time
from concurrent.futures import wait

import numpy as np
import pytest
from known_issues import expect_fixed, known_issue
from troubles import FOR_EVER, adder, counted, counting_step, error_of, frozen, in_background, session_by_line
from waiting import eventually

import stepwise as sw
from stepwise._session.remote import _Pinned


@pytest.fixture
def cluster():
    with sw.local(3, 2, machines=5) as cluster:
        yield cluster


@known_issue("history_and_fit_hang_while_another_session_trains")
@pytest.mark.parametrize("call", ["history", "fit"])
def test_a_call_ends_though_another_session_commits_between_any_two_requests(cluster, call):
    other, commits = adder(cluster.session("w"), "other"), []
    with session_by_line(cluster, "w", "run") as (session, line):
        step = adder(session)
        line.before_request = lambda: commits.append(error_of(other.run))
        outcome = in_background(session.history if call == "history" else lambda: sw.fit(step, 5))
        eventually(lambda: outcome.done() or len(commits) > 200)
        has_ended, line.before_request = outcome.done(), lambda: None
        outcome.result()
    expect_fixed(has_ended, "it took 200 round trips, and ended only when the other session stopped")


@known_issue("waiting_evaluation_stops_another_sessions_training")
def test_an_evaluation_that_waits_for_a_long_step_holds_back_no_training(cluster):
    g = sw.Graph()
    x, y = g.variable("x", (), "int64"), g.variable("y", (), "int64")
    long = cluster.session("w").compile(updates=x.assign(counted(g)))
    train, evaluate = cluster.session("w").compile(updates=y.add(1)), cluster.session("w").compile(x + y)
    working = long.submit(FOR_EVER)
    long.session.status()  # The leader has read the step by the time that it answers this.
    train.run()
    evaluate.submit()
    evaluate.session.status()
    time.sleep(0.5)
    late = wait([train.submit() for _ in range(5)], 10).not_done
    assert not working.done()
    expect_fixed(not late, f"{len(late)} of 5 steps still wait")


@known_issue("raising_copies_fails_another_sessions_long_step")
def test_a_long_step_outlasts_another_sessions_new_copies(cluster):
    other, long = cluster.session("w"), counting_step(cluster.session("w")).submit(FOR_EVER)
    for index in range(20):
        for copies in 1, 2:
            error_of(adder(other, f"v{index}", (8,), copies=copies).run)
        expect_fixed(wait([long], 2).not_done, repr(long.done() and long.exception()))


@known_issue("reshard_fails_a_read_of_another_variable")
def test_a_read_outlasts_the_reshard_of_another_variable(cluster, monkeypatch):
    other, fetch = cluster.session("w"), _Pinned._fetch
    other.read(sw.Graph().variable("big", (1_000_000, 32), init=7, shards=2), [0])
    step = adder(other, "small", (100,))

    def reshard_and_fetch(*arguments):
        monkeypatch.undo()
        step.run()
        other.reshard("small", 2)
        return fetch(*arguments)

    monkeypatch.setattr(_Pinned, "_fetch", reshard_and_fetch)
    read = in_background(cluster.session("w").read, "big")
    expect_fixed(not read.exception(), repr(read.exception()))
    assert _Pinned._fetch is fetch and (read.result() == 7).all()


@known_issue("sparse_update_of_a_16_bit_table_needs_its_first_shard")
def test_a_sparse_update_of_a_16_bit_table_needs_only_the_shards_of_its_ids(cluster):
    session, g = cluster.session(), sw.Graph()
    table = g.variable("table", (1000, 8), "bfloat16", shards=2)
    step = session.compile(updates=table.scatter_add(g.input("ids", (None,), "int64"), 1))
    for _ in range(3):
        step.run({"ids": [999]})
    [homes], nodes = [it.homes for it in session.variables() if it.name == "table"], cluster.nodes()
    first, last = (next(it.machine for it in nodes if it.name == home) for home in homes)
    assert first != last
    with frozen(it for it in nodes if it.machine == first):
        error = error_of(step.run, {"ids": [999]})
    expect_fixed(not error, repr(error))


@known_issue("large_read_of_empty_rows_is_called_overloaded")
def test_many_rows_with_no_elements_can_be_read(cluster):
    session = cluster.session()
    session.read(sw.Graph().variable("table", (10_000, 0)), [0])
    read = in_background(session.read, "table", np.arange(9000)[::-1])
    expect_fixed(not read.exception(), repr(read.exception()))
    assert read.result().shape == (9000, 0)
