"""Open bugs in which training needs a store that is away."""

import subprocess
import sys

import pytest
from known_issues import expect_fixed, known_issue
from troubles import adder, error_of
from waiting import in_a_thread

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


@known_issue("training_stops_if_the_store_goes_just_after_a_save")
def test_training_goes_on_if_the_store_goes_just_after_a_save(cluster, store):
    step = adder(cluster.session())
    step.run()
    step.session.save()
    inject.unmount_store(store)
    error = error_of(step.run)
    expect_fixed(not error, repr(error))


@known_issue("abandoned_loop_makes_a_later_fit_need_the_store")
def test_a_loop_that_saves_nothing_ends_without_the_store_after_an_abandoned_one(cluster, store):
    def on_result(index, _):
        if index == 5:
            inject.unmount_store(store)

    subprocess.run([sys.executable, "-c", ABANDONED_LOOP, cluster.address], check=True)
    session = cluster.session("w", "night")
    session.save()
    how = {"save_every": None, "final_save": False, "patience": 5, "on_result": on_result}
    error = error_of(sw.fit, adder(session), 100, **how)
    expect_fixed(not error, f"with a total of {session.read('total')}: {error!r}")


@known_issue("first_write_after_a_save_needs_the_store")
def test_a_write_beside_a_running_loop_is_confirmed_while_the_store_is_away(cluster, store):
    session, other, errors = cluster.session("w", "night"), cluster.session("w"), []
    other.write(sw.Graph().variable("rate", ()), 1.0)

    def on_result(index, _):
        if index == 2:
            in_a_thread(other.save)
        if index == 5:
            mount = inject.unmount_store(store)
            errors.append(in_a_thread(lambda: error_of(other.write, "rate", 0.5)))
            mount()

    error = error_of(sw.fit, adder(session), 8, in_flight=1, on_result=on_result)
    expect_fixed(errors == [None] and not error, f"the write gave {errors}, and the loop {error!r}")
