"""A call neither waits nor fails for something that it does not need."""

import subprocess
import sys
import time
from concurrent.futures import wait

import numpy as np
import pytest
from troubles import FOR_EVER, adder, counted, counting_step, error_of, in_background, session_by_line
from waiting import eventually

import stepwise as sw
from harness import inject

ABANDONED_LOOP = """
import os, sys, stepwise as sw

step = sw.connect(sys.argv[1], "w").compile(updates=sw.Graph().variable("total", ()).add(1))
sw.fit(step, 10, in_flight=1, on_result=lambda index, _: os._exit(0) if index == 3 else None)
"""


@pytest.fixture
def store(tmp_path):
    return tmp_path / "store"


@pytest.fixture
def cluster(store):
    with sw.local(2, 2, machines=4, store=store) as cluster:
        yield cluster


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
    assert has_ended, "it took 200 round trips, and ended only when the other session stopped"


@pytest.mark.parametrize("is_own", [False, True])
def test_an_evaluation_that_waits_for_a_long_step_holds_back_no_training(cluster, is_own):
    g, session = sw.Graph(), cluster.session("w")
    x, y = g.variable("x", (), "int64", init=1000), g.variable("y", (), "int64")
    long = session.compile(updates=x.assign(counted(g)))
    train = cluster.session("w").compile(updates=y.add(1))
    evaluate = (session if is_own else cluster.session("w")).compile(x + y)
    evaluate.run()
    working = long.submit(FOR_EVER)
    session.status()  # The leader has read the step by the time that it answers this.
    trained = [train.run()]
    evaluations = [evaluate.submit() for _ in range(3)]
    evaluate.session.status()
    trained += [it.result(30) for it in [train.submit() for _ in range(5)]]
    assert working.cancel()
    results = [it.result(30) for it in evaluations]
    assert [it.step for it in results] == sorted(it.step for it in results)
    for result in results:
        assert result.value == 1000 + sum(it.step < result.step for it in trained)


def test_a_long_step_outlasts_a_save_that_waits_for_a_silent_store(cluster, store):
    own, bystander, neighbour = cluster.session("own"), cluster.session("shared"), cluster.session("shared")
    neighbour.read(sw.Graph().variable("scratch", (3,)))
    for session in own, bystander:
        adder(session, "w", (100_000, 8), shards=2).run()
    steps = counting_step(own), counting_step(bystander)
    inject.hang_store(store)
    own.start_save()
    neighbour.start_save()
    in_background(neighbour.drop, "scratch")
    ended = wait([step.submit(FOR_EVER) for step in steps], 35).done
    assert not ended, [it.exception() for it in ended]


def test_many_rows_with_no_elements_can_be_read(cluster):
    session = cluster.session()
    session.read(sw.Graph().variable("table", (10_000, 0)), [0])
    read = in_background(session.read, "table", np.arange(9000)[::-1])
    assert not read.exception(), repr(read.exception())
    assert read.result().shape == (9000, 0)


def test_a_loop_that_saves_nothing_ends_without_the_store_after_an_abandoned_one(cluster, store):
    def on_result(index, _):
        if index == 5:
            inject.unmount_store(store)

    subprocess.run([sys.executable, "-c", ABANDONED_LOOP, cluster.address], check=True)
    session = cluster.session("w", "night")
    session.save()
    how = {"save_every": None, "final_save": False, "patience": 5, "on_result": on_result}
    error = error_of(sw.fit, adder(session), 100, **how)
    assert not error, f"with a total of {session.read('total')}: {error!r}"


def test_a_first_value_fails_in_time_and_alone_beside_a_long_step(cluster, store):
    session = cluster.session()
    adder(session).run()
    long = counting_step(session).submit(FOR_EVER)
    inject.hang_store(store)
    began = time.monotonic()
    error = error_of(adder, session, "new", (50_000, 8), init=np.ones((50_000, 8), "float32"))
    assert error and time.monotonic() - began <= 30 and not long.done()
