"""Gradients that are applied some steps late: each once, on time, and as NumPy would apply it."""

import numpy as np
import pytest
from delayed import OPTIMIZERS, ROWS, Model, Reference, batch
from probes import state

import stepwise as sw


@pytest.fixture(scope="module")
def cluster():
    with sw.local(3, 3, machines=3) as cluster:
        yield cluster


@pytest.fixture(params=["cluster", "serial"])
def open_session(request):
    opener = request.getfixturevalue("cluster").session if request.param == "cluster" else sw.serial
    return lambda suffix="", **options: opener(request.node.name[-60:] + suffix, **options)


@pytest.fixture
def session(open_session):
    with open_session() as session:
        yield session


def train(step, reference, indices):
    futures = [step.submit(batch(index)) for index in indices]
    expected = [reference.run(batch(index)) for index in indices]
    np.testing.assert_allclose([it.result().value for it in futures], expected, rtol=1e-9)
    reference.check(step.session)


@pytest.mark.parametrize("kind", OPTIMIZERS)
@pytest.mark.parametrize(("delay", "after", "clip_norm"), [(1, 0, None), (2, 3, None), (4, 1, 0.5)])
def test_each_gradient_is_applied_on_time(session, kind, delay, after, clip_norm):
    step = Model().step(session, OPTIMIZERS[kind][0](0.05), delay=delay, after=after, clip_norm=clip_norm)
    reference = Reference(kind, delay, after, clip_norm)
    for indices in range(12), range(12, 13), range(13, 20):
        train(step, reference, indices)
        assert session.apply_pending(step) == min(delay, len(indices))
        reference.drain()
        reference.check(session)
    assert session.apply_pending(step) == 0
    assert not any(session.read(it.name).any() for it in session.variables() if "/pending" in it.name)


def test_the_warm_up_has_the_bits_of_no_delay(session):
    plain = sw.serial()
    for step in Model(dtype="float32").step(session, delay=2, after=6), Model(dtype="float32").step(plain):
        for index in range(6):
            step.run(batch(index))
    assert state(plain).items() <= state(session).items()


@pytest.mark.parametrize("is_fed", [False, True])
def test_a_gradient_keeps_the_rate_of_its_own_step(session, is_fed):
    model, reference, rates = Model(), Reference(after=2), np.linspace(0.1, 0, 11)[:10]
    count = model.graph.variable("count", (), "int64")
    rate = model.graph.input("rate", (), "float64") if is_fed else sw.schedules.linear(count, 0.1, 10)
    update = sw.optim.Adam(rate).minimize(model.loss, delay=2, after=2)
    feeds = [batch(index) | ({"rate": it} if is_fed else {}) for index, it in enumerate(rates)]
    sw.fit(session.compile(updates=[update, count.add(1)]), feeds)
    for index, it in enumerate(rates):
        reference.run(batch(index), it)
    reference.fit([]).check(session)
    assert session.read(count) == 10


@pytest.mark.parametrize("in_branch", [False, True])
def test_under_a_condition_only_the_steps_that_meet_it_count(session, in_branch):
    model, reference = Model(), Reference(after=1)
    trains = model.graph.input("trains", (), "bool")

    def minimize():
        return sw.optim.Adam(0.05).minimize(model.loss, delay=2, after=1)

    if in_branch:
        update = sw.cond(trains, minimize, lambda: None)
    else:
        with sw.when(trains):
            update = minimize()
    step = session.compile(updates=update)
    for index in range(14):
        step.run(batch(index) | {"trains": index % 3 != 0})
        if index % 3:
            reference.run(batch(index))
        reference.check(session)
    session.apply_pending(step)
    reference.fit([]).check(session)


def test_an_accumulated_gradient_is_delayed_as_one(session):
    model, reference = Model(), Reference("adagrad", delay=1)
    g, pairs, sums = model.graph, [], []
    count = g.variable("count", (), "int64")
    weights = {name: g.variables[name] for name in reference.values}
    for name, gradient in sw.grad(model.loss, weights).items():
        total = g.variable(f"{name}/sum", weights[name].shape, "float64", trainable=False)
        new = total + (gradient.to_dense() if name == "table" else gradient)
        pairs.append((new, weights[name]))
        sums.append(total.assign(sw.where(count % 2 == 1, 0, new)))
    with sw.when(count % 2 == 1):
        update = sw.optim.Adagrad(0.05).apply_gradients(pairs, delay=1)
    sw.fit(session.compile(updates=[update, sums, count.add(1)]), batch, steps=10)
    for index in range(0, 10, 2):
        one, other = (reference.gradients(batch(it))[1] for it in (index, index + 1))
        reference.take({name: one[name] + other[name] for name in one}, np.arange(ROWS), 0.05)
    reference.fit([]).check(session)


def test_a_row_whose_gradient_is_minus_zero_is_still_updated(session):
    g = sw.Graph()
    table, ids = g.variable("table", (6, 1), init=1, shards=2), g.input("ids", (None,), "int32")
    gradient = sw.SparseRows(ids, table[ids] * -0.0, table.shape)
    update = sw.optim.SGD(1, weight_decay=0.5).apply_gradients([(gradient, table)], delay=1)
    sw.fit(session.compile(updates=update), [{"ids": [5, 1, 5]}, {"ids": []}, {"ids": [1]}])
    assert session.read(table).ravel().tolist() == [1, 0.25, 1, 1, 1, 0.5]


class Normalized(sw.optim.Optimizer):
    """A gradient of zero would make it NaN, and it changes its state without `Rows`."""

    def update(self, variable, rows, gradient):
        calls = self.state(variable, "calls", shape=())
        return [
            calls.assign(calls + 1),
            rows.add(variable, rows.checked(variable, -gradient / abs(gradient))),
        ]


def test_a_users_optimizer_does_nothing_while_nothing_is_due(session):
    w = sw.Graph().variable("w", 2, init=100)
    step = session.compile(w[0], Normalized(1).minimize((w**2).sum(), delay=3, after=1))
    assert [step.run().value for _ in range(7)] == [100, 99, 99, 99, 99, 98, 97]
    assert session.read("w/calls") == 4


@pytest.mark.parametrize("bad", [np.nan, 1e150])
def test_a_bad_gradient_fails_its_own_step_and_is_never_pending(session, bad):
    feeds = [batch(index) for index in range(9)]
    feeds[4]["y"][0] = bad
    with pytest.warns(RuntimeWarning, match="skipped 1 of 9"):
        report = sw.fit(Model().step(session, delay=2), feeds, skip_nonfinite=True)
    assert report.skipped_batches == [4]
    Reference().fit([0, 1, 2, 3, 5, 6, 7, 8]).check(session)


@pytest.mark.parametrize("dtype", ["float32", "bfloat16", "float16"])
@pytest.mark.parametrize("placer", ["cost", "round_robin", "direct", "striped", "flat", "nested"])
def test_a_cluster_has_the_serial_bits(cluster, dtype, placer):
    sessions = cluster.session(f"bits-{dtype}-{placer}"), sw.serial()
    for session in sessions:
        model = Model(dtype=dtype)
        update = sw.optim.Adagrad(0.05).minimize(model.loss, delay=2, after=5)
        sw.fit(session.compile(updates=update, placer=placer), batch, steps=40)
    assert state(sessions[0]) == state(sessions[1])
    expected = Reference("adagrad", after=5).fit(range(40)).values["table"]
    np.testing.assert_allclose(sessions[0].read("table").astype("float64"), expected, atol=0.04)


def test_fit_ends_with_nothing_pending_and_does_that_once(open_session):
    with open_session(run="night") as session:
        step, reference = Model().step(session, delay=2), Reference()
        for steps, indices in (5, range(5)), (5, []), (9, range(5, 9)), (5, []):
            report = sw.fit(step, batch, steps=steps, name="loop")
            reference.fit(indices).check(session)
            assert report.checkpoint.step == session.history()[-1].step
        assert (report.steps, len(session.history())) == (9, 9 + 2 + 2)


def test_a_longer_delay_takes_over_what_is_pending(session):
    reference = Reference(delay=1)
    train(Model().step(session, delay=1), reference, range(4))
    reference.delay, reference.queue[0] = 3, (6, *reference.queue[0][1:])
    train(Model().step(session, delay=3, after=100), reference, range(4, 10))


@pytest.mark.parametrize(("kind", "rate", "delay"), [("adam", 0.05, 1), ("adam", 0.2, 3), ("sgd", 0.2, 0)])
def test_other_settings_are_refused_until_what_is_pending_is_applied(session, kind, rate, delay):
    reference = Reference(delay=3)
    train(Model().step(session, delay=3), reference, range(5))
    step = Model().step(session, OPTIMIZERS[kind][0](rate), delay=delay)
    with pytest.raises(sw.InvalidRequest, match="apply_pending"):
        sw.fit(step, batch, steps=2)
    if delay:
        with pytest.raises(sw.StepFailed, match="apply_pending"):
            step.run(batch(5))
    reference.check(session)
    assert session.apply_pending(step) == 3
    reference.rule, reference.delay = OPTIMIZERS[kind][1], delay
    reference.fit([]).check(session)
    sw.fit(step, [batch(5)])
    reference.run(batch(5), rate)
    reference.fit([]).check(session)


@pytest.mark.parametrize("how", ["fork", "warm", "warm_with_no_delay", "reshard", "restore"])
def test_pending_gradients_go_with_their_checkpoint(open_session, session, how):
    reference, shards, graph = Reference(), 3, None
    step = Model().step(session, delay=2)
    train(step, reference, range(5))
    session.save(keep="night")
    if how == "fork":
        session = open_session("-2", fork=(session.workspace, "night"))
    elif how == "reshard":
        session.reshard("table", shards := 5)
    elif how == "restore":
        step.run(batch(50))
        session.restore("night")
    else:
        graph, shards = sw.Graph(init=sw.init.warm(session.workspace, "night")), 2
        session = open_session("-2")
    if how == "warm_with_no_delay":
        reference.delay = 0
        reference.queue.clear()
    sw.fit(Model(shards, graph=graph).step(session, delay=reference.delay), [batch(it) for it in range(5, 9)])
    reference.fit(range(5, 9)).check(session)


def keyed_step(session, delay, capacity=8, **options):
    """A row counts the sightings of its key since that was admitted."""
    graph = sw.Graph()
    table = sw.nn.KeyedEmbedding(graph, "items", capacity, 1, init=0, **options)
    rows = table(graph.input("keys", (None,), "int64"))
    return session.compile(updates=sw.optim.SGD(1).minimize(-rows.sum(), delay=delay)), session.compile(
        rows[:, 0]
    )


@pytest.mark.parametrize("idle_steps", [0, 1, 2])
def test_an_evicted_keys_gradient_never_reaches_the_next_key_of_its_row(session, idle_steps):
    step, look = keyed_step(session, 4, evict_idle=0)
    old, new = {"keys": np.arange(1, 9)}, {"keys": np.arange(11, 15)}
    kept = {"keys": old["keys"][:4]}
    sw.fit(step, [old, old, old, *[kept] * idle_steps, {"keys": [*kept["keys"], *new["keys"]]}, new])
    assert look.run(new).value.tolist() == [1] * 4
    assert look.run(old).value.tolist() == [3 + idle_steps] * 4 + [0] * 4


def test_a_table_grows_with_its_pending_gradients(session):
    keys = {"keys": np.arange(1, 9)}
    step, _ = keyed_step(session, 2)
    for _ in range(4):
        step.run(keys)
    session.grow("items", 4)
    step, look = keyed_step(session, 2, 32)
    sw.fit(step, [keys])
    assert look.run(keys).value.tolist() == [4] * 8


def test_the_record_is_not_taken_for_the_state_of_as_many_rows(session):
    def train(rows, shards):
        table = sw.Graph().variable("table", (rows, 1), shards=shards)
        step = session.compile(updates=sw.optim.SGD(1).minimize(-table[[3]].sum(), delay=2))
        step.run()
        return step

    train(33, 1)
    assert session.read("table/delay").shape == (33,)
    session.reshard("table", 2)
    session.grow("table", 2)
    session.apply_pending(train(66, 2))
    assert session.read("table", [3, 36]).tolist() == [[2], [1]]


def test_a_huge_rate_fails_its_own_step(session):
    g = sw.Graph()
    w, rate = g.variable("w", ()), g.input("rate", ())
    step = session.compile(updates=sw.optim.SGD(rate).minimize(w * -1e10, delay=2))
    with pytest.warns(RuntimeWarning, match="skipped 1"):
        sw.fit(step, [{"rate": it} for it in (1, 1e30, 2)], skip_nonfinite=True)
    assert session.read(w) == np.float32(3e10)


def test_what_cannot_be_delayed_is_refused():
    model, session = Model(), sw.serial()
    for options in {"delay": -1}, {"delay": 17}, {"delay": 1.5}, {"delay": 1, "after": -1}:
        with pytest.raises(sw.GraphError, match=r"delay|after"):
            model.step(session, **options)
    with pytest.raises(sw.GraphError, match="both"):
        session.compile(updates=[sw.optim.SGD(0.1).minimize(model.loss, delay=1) for _ in range(2)])

    class Fed(sw.optim.Optimizer):
        def update(self, variable, rows, gradient):
            return [rows.add(variable, gradient * variable.graph.inputs["y"][0])]

    with pytest.raises(sw.GraphError, match="may depend on a batch"):
        sw.fit(model.step(session, Fed(1), delay=1), batch, steps=1)
    assert not session.history()


@pytest.mark.parametrize("kind", OPTIMIZERS)
def test_nothing_in_the_graph_keeps_delayed_steps_from_overlapping(cluster, kind):
    with cluster.session(f"overlap-{kind}") as session:
        step = Model().step(session, OPTIMIZERS[kind][0](0.05), delay=2, after=3, clip_norm=0.5)
        step.submit(batch(0)).result()
        assert "for 3 steps at once" in step.explain()


@pytest.mark.parametrize("evict_idle", [None, 5])
def test_nor_does_a_table_by_key(cluster, evict_idle):
    table = sw.nn.KeyedEmbedding(g := sw.Graph(), "items", 64, 2, shards=3, evict_idle=evict_idle)

    def tower(keys):
        x = table(keys)
        for _ in range(4):
            x = sw.tanh(x + 1)
        return (x - 1) ** 2

    loss = sw.replicate(tower, 3)(g.input("keys", 60, "int64")).sum()
    with cluster.session(f"keyed-overlap-{evict_idle}") as session:
        step = session.compile(updates=sw.optim.Adagrad(0.05).minimize(loss, delay=2, after=3))
        assert "for 3 steps at once" in step.explain()


@pytest.mark.parametrize("kind", OPTIMIZERS)
@pytest.mark.parametrize(("is_keyed", "after"), [(False, 0), (False, 3), (True, 0), (True, 3)])
def test_nor_does_a_tower_that_is_shorter_than_its_optimizer(cluster, kind, is_keyed, after):
    g = sw.Graph()
    if is_keyed:
        look_up = sw.nn.KeyedEmbedding(g, "items", 64, 2, shards=3)
    else:
        look_up = g.variable("items", (64, 2), init=1, shards=3).gather
    loss = sw.replicate(lambda ids: sw.square(look_up(ids)), 3)(g.input("ids", 60, "int64")).sum()
    with cluster.session(f"shallow-{kind}-{is_keyed}-{after}") as session:
        step = session.compile(updates=OPTIMIZERS[kind][0](0.05).minimize(loss, delay=2, after=after))
        assert "for 3 steps at once" in step.explain()
