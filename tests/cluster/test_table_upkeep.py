"""A key starts afresh and keeps its row, whatever else the program builds, compiles or switches off."""

import sys
import threading
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import pytest
from probes import bits

import stepwise as sw

OLD, NEW = np.arange(8), 100 + np.arange(8)


@pytest.fixture(scope="module")
def cluster():
    with sw.local(2, 2) as cluster:
        yield cluster


@pytest.fixture(params=["cluster", "serial"])
def session(request):
    opener = request.getfixturevalue("cluster").session if request.param == "cluster" else sw.serial
    with opener(request.node.name) as session:
        yield session


def model(capacity=8, **options):
    table = sw.nn.KeyedEmbedding(g := sw.Graph(), "items", capacity, 2, **{"init": 0} | options)
    rows = sw.replicate(table, 2)(g.input("keys", (None,), "int64"))
    return table, rows, sw.square(rows - g.input("target", ())).sum()


def run(step, keys, times=1, target=1, **feeds):
    return [step.run({"keys": np.array(keys, "int64"), "target": target} | feeds) for _ in range(times)][
        -1
    ].value


def state(session):
    return {it.name: bits(session.read(it.name)) for it in session.variables()}


def test_a_key_is_not_evicted_by_the_step_that_trains_it(session):
    table, rows, loss = model(evict_idle=5, init=2)
    step = session.compile(rows, sw.optim.SGD(0.1).minimize(loss))
    for keys in [OLD, OLD, OLD[1:], *[[]] * 10, [0, 100]]:
        run(step, keys)
    assert table.counts(session).evicted == 1 and np.flatnonzero(run(step, OLD)[:, 0] == 0).tolist() == [1]


@pytest.mark.parametrize("delay", [0, 2])
@pytest.mark.parametrize("is_dense", [False, True])
def test_a_step_whose_update_is_switched_off_changes_nothing(session, delay, is_dense):
    table, _, loss = model(evict_idle=1, admit_after=2)
    with sw.when(table.graph.input("on", (), "bool")):
        update = sw.optim.Adagrad().minimize(loss + (table.weight.sum() if is_dense else 0), delay=delay)
    run(step := session.compile(loss, update), OLD, 4, on=True)
    before = state(session)
    run(step, [*OLD, *NEW], 4, on=False)
    assert state(session) == before
    run(step, NEW, 4, on=True)
    assert table.counts(session).evicted == 8


@pytest.mark.parametrize("kind", ["keyed", "plain", "frozen"])
def test_a_table_that_is_named_after_another_is_not_its_state(session, kind):
    table, _, loss = model(evict_idle=0)
    make = sw.nn.KeyedEmbedding if kind == "keyed" else sw.nn.Embedding
    other = make(table.graph, "items/country", 8, 2)
    trained = [table.weight, *([] if kind == "frozen" else [other.weight])]
    run(step := session.compile(updates=sw.optim.SGD(0).minimize(loss + other([1]).sum(), trained)), OLD)
    session.write(other.weight, 7)
    run(step, NEW, 2)
    assert table.counts(session).evicted == 8 and (session.read(other.weight) == 7).all()
    if kind == "keyed":
        session.grow(table, 2)
        assert len(session.read(other.weight)) == 8


@pytest.mark.parametrize("delay", [0, 1])
@pytest.mark.parametrize("is_one_graph", [True, False])
def test_a_new_key_gets_no_state_that_a_later_step_kept_for_an_old_one(session, delay, is_one_graph):
    table, rows, loss = model(evict_idle=1)
    first = session.compile(rows, sw.optim.SGD(0.1).minimize(loss))
    loss = loss if is_one_graph else model(evict_idle=1)[2]
    second = session.compile(updates=sw.optim.SGD(0.1, 0.9 * (not delay)).minimize(loss, delay=delay))
    run(second, OLD, 3)
    run(first, NEW, 3, target=0)
    assert table.counts(session).evicted == 8
    if not is_one_graph:
        stale = "items/pending_rows_1" if delay else "items/momentum"
        with pytest.raises(sw.StepFailed, match=f"lacked '{stale}'"):
            run(second, NEW, target=0)
        for name in stale, f"{stale}/resets":
            session.drop(name)
    run(second, NEW, 2, target=0)
    assert not run(first, NEW).any()


def test_state_that_is_dropped_begins_afresh_with_its_count(session):
    for number, momentum in enumerate([0.9, 0, 0.9]):
        table, _, loss = model(evict_idle=0)
        run(session.compile(updates=sw.optim.SGD(0.1, momentum).minimize(loss)), OLD + 8 * number)
        if not momentum:
            session.drop("items/momentum")
    assert table.counts(session).evicted == 16


def test_programs_with_and_without_a_delay_take_turns(session):
    for number, delay in enumerate([1, 0, 1]):
        table, _, loss = model(evict_idle=0)
        step = session.compile(updates=sw.optim.Adam().minimize(loss, delay=delay))
        run(step, OLD + 8 * number, 2)
        session.apply_pending(step)
    assert table.counts(session).evicted == 16


def test_a_new_key_starts_from_init_whatever_its_free_row_holds(session):
    table, rows, loss = model(init=3)
    session.write(table.weight, 9)
    assert (run(session.compile(rows, sw.optim.SGD().minimize(loss)), OLD, 2) == 3).all()


def test_a_key_whose_tag_is_zero_keeps_its_sightings():
    _, rows, loss = model(1024, admit_after=2, init=1)
    step = sw.serial().compile(rows, sw.optim.SGD().minimize(loss))
    assert run(step, [2_861_082, 2_919_830, 3_418_394], 3).all()


def test_a_table_with_more_shards_than_buckets_grows(session):
    table, rows, loss = model(32, shards=8)
    run(session.compile(updates=sw.optim.SGD().minimize(loss)), OLD, 2)
    before = run(session.compile(rows), OLD)
    session.grow(table, 2)
    assert bits(run(session.compile(model(64, shards=8)[1]), OLD)) == bits(before)


def test_a_measured_distribution_is_no_part_of_a_steps_work(session):
    for seed in range(2):
        loss = model(init=sw.init.distribution_of("items", np.random.default_rng(seed).random(9)))[2]
        step = session.compile(updates=sw.optim.SGD().minimize(loss))
        assert step.run({"keys": OLD, "target": 0}, key="first").step == 1


def test_an_update_that_is_never_run_changes_no_bit():
    def outcome(builds):
        (table, rows, loss), session = model(init=None), sw.serial()
        for _ in range(builds):
            table.weight.add(1)
        return bits(run(session.compile(rows, sw.optim.SGD().minimize(loss)), OLD, 2))

    assert outcome(0) == outcome(1)


def test_a_block_in_one_thread_does_not_apply_in_another():
    g, session, made = sw.Graph(), sw.serial(), []
    count = g.variable("count", ())
    with g.after(count.add(1)):
        (thread := threading.Thread(target=lambda: made.append(count * 2))).start()
        thread.join()
    session.compile(made).run()
    assert session.read(count) == 0


def test_threads_that_build_and_train_on_one_graph_get_the_bits_of_one():
    def train(loss, index):
        with sw.serial(f"thread-{index}") as session:
            step = session.compile(loss, sw.optim.Adagrad(0.1).minimize(loss, delay=index % 3))
            sw.fit(step, [{"keys": OLD + 4 * (at // 2), "target": 1} for at in range(8)], progress=False)
            return bits(session.read("items"))

    alone, interval = (
        [train(model(evict_idle=1, init=None)[2], it) for it in range(6)],
        sys.getswitchinterval(),
    )
    sys.setswitchinterval(1e-5)
    try:
        with ThreadPoolExecutor(6) as pool:
            for _ in range(10):
                assert list(pool.map(train, [model(evict_idle=1, init=None)[2]] * 6, range(6))) == alone
    finally:
        sys.setswitchinterval(interval)


def test_fit_applies_gradients_that_are_pending_behind_a_control_edge(session):
    w = (g := sw.Graph()).variable("w", ())
    with g.after(sw.optim.SGD(1).minimize(-w, delay=2)):
        loss = sw.identity(w)
    sw.fit(session.compile(loss), 10)
    assert session.read(w) == 10


def test_fit_takes_a_loader_whose_length_raises(session):
    class Loader:
        def __iter__(self):
            return iter([{}] * 3)

        def __len__(self):
            raise TypeError("its dataset has no len()")

    sw.fit(session.compile(updates=sw.Graph().variable("w", ()).add(1)), Loader())
    assert session.read("w") == 3
