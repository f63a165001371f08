"""Open bugs in which training needs a store that is away."""

import pytest
from known_issues import expect_fixed, known_issue
from troubles import adder, error_of
from waiting import in_a_thread

import stepwise as sw
from harness import inject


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
