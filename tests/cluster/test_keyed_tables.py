"""Tables by key: lookups, admission, eviction, growth, and the same bits after a failure."""

import re

import numpy as np
import pytest
from probes import bits

import stepwise as sw
from stepwise._session import control, growth
from stepwise.keyed import NO_KEY

OPTIMIZERS = [sw.optim.SGD(0.1, 0.9), sw.optim.Adagrad(0.1), sw.optim.RowAdagrad(0.1), sw.optim.AdamW(0.1)]


@pytest.fixture(scope="module")
def cluster():
    with sw.local(3, 3, machines=3) as cluster:
        yield cluster


@pytest.fixture(params=["cluster", "serial"])
def session(request):
    opener = request.getfixturevalue("cluster").session if request.param == "cluster" else sw.serial
    with opener(request.node.name) as session:
        yield session


class Model:
    """By default a row counts the sightings of its key since that was admitted."""

    def __init__(self, session, capacity=64, optimizer=None, replicas=1, graph=None, **options):
        self.session, graph = session, graph or sw.Graph()
        options = {"init": 0, "shards": 2} | options
        self.table = sw.nn.KeyedEmbedding(graph, "items", capacity, 2, **options)
        keys = graph.input("keys", (None,), "int64")
        rows = self.table(keys) if replicas == 1 else sw.replicate(self.table, replicas)(keys)
        loss = -rows.sum() if optimizer is None else ((rows - 1) ** 2).sum()
        self.step = session.compile(rows, (optimizer or sw.optim.SGD(1)).minimize(loss))
        self._evaluation = session.compile(rows)

    def train(self, keys):
        return self.step.run({"keys": np.array(keys, "int64")}).value

    def look(self, keys):
        return self._evaluation.run({"keys": np.array(keys, "int64")}).value

    def held(self):
        keys = self.session.read(self.table.keys)
        return {key for key in keys.ravel().tolist() if sw.nn.key_slots(keys, key) >= 0}

    def counts(self):
        return self.table.counts(self.session)


def batch(step, size=96):
    return (np.random.default_rng(step).zipf(1.3, size) % 3000 + 5 * step) * 0x1234567891


def state(session):
    return {it.name: bits(session.read(it.name)) for it in session.variables()}


def test_any_64_bit_key_has_a_row_of_its_own_from_the_step_after_it_is_seen(session):
    keys, model = [0, -1, 1, 2**32, 2**63 - 1, -(2**63)], Model(session, replicas=3)
    assert not model.train(keys).any() and model.held() == set(keys)
    model.train(np.repeat(keys, range(1, 7)))
    assert model.look([*keys, 7])[:, 0].tolist() == [1, 2, 3, 4, 5, 6, 0]
    assert session.compile(model.table(np.array([2**64 - 1], "uint64"))).run().value.tolist() == [[2, 2]]
    slots = sw.nn.key_slots(session.read(model.table.keys), [*keys, 7, NO_KEY])
    assert session.read(model.table.weight, slots[:6])[:, 0].tolist() == [1, 2, 3, 4, 5, 6]
    assert slots[6:].tolist() == [-1, -1]


def test_sightings_add_up_over_steps_and_replicas_but_not_over_evaluations(session):
    model = Model(session, admit_after=3, replicas=3)
    model.train([5, 6, 5, 7, 5, 6])
    before = state(session)
    model.look([7, 7, 7, 8, 8, 8])
    assert state(session) == before and model.held() == {5}
    model.train([6, 7, 8])
    model.train([])
    assert model.held() == {5, 6} and model.counts() == (2, 0, 0)


def test_sightings_are_halved_on_schedule():
    model = Model(sw.serial(), admit_after=4, halve_every=2)
    for keys in [1, 1, 2], [1], [1, 1, 2, 2, 2], [1]:
        model.train(keys)
    assert model.held() == {1}


def test_a_days_new_keys_are_all_admitted_at_once_or_counted_as_refused(session):
    model, keys = Model(session, capacity=40_000, replicas=3), np.arange(30_000) * 7919
    model.train(keys)
    homes = sw.serial().compile(sw.hash(sw.Graph().constant(keys)) % 5000).run().value
    room = int(np.minimum(np.bincount(homes), 8).sum())
    assert model.counts() == (room, 0, len(keys) - room) and 0.9 * len(keys) < room < len(keys)
    assert (sw.nn.key_slots(session.read(model.table.keys), keys) >= 0).sum() == room


def test_only_the_idlest_key_is_evicted_and_only_once_it_is_idle_enough():
    model = Model(sw.serial(), capacity=8, evict_idle=3, shards=1)
    model.train(range(8))
    model.train([0, 1, 2, 3, 4, 5, 7])
    for _ in range(2):
        model.train([0, 1, 2, 3, 4, 5, 100])
    assert model.counts() == (8, 0, 2)
    model.train([100, 101])
    assert model.counts() == (9, 1, 3) and model.held() == {0, 1, 2, 3, 4, 5, 7, 100}
    assert model.look([0, 6, 100])[:, 0].tolist() == [3, 0, 0]


@pytest.mark.parametrize("optimizer", OPTIMIZERS, ids=lambda it: type(it).__name__)
def test_it_trains_as_a_plain_table_with_a_new_row_for_each_admission(optimizer):
    model = Model(sw.serial(), 32, optimizer, replicas=2, admit_after=2, evict_idle=2, init=0.25)
    graph, plain, row_of = sw.Graph(), sw.serial(), {}
    rows = graph.variable("plain", (4000, 2), init=0.25)[graph.input("ids", (None,), "int64")]
    step, admitted = plain.compile(rows, optimizer.minimize(((rows - 1) ** 2).sum())), 0
    for number in range(60):
        keys = batch(number)
        is_held = np.isin(keys, list(row_of))
        expected = step.run({"ids": np.array([row_of[key] for key in keys[is_held]], "int64")}).value
        found = model.train(keys)
        np.testing.assert_allclose(found[is_held], expected, rtol=1e-4, atol=1e-5)
        assert not found[~is_held].any()
        new = (held := model.held()) - set(row_of)
        row_of = {key: row_of[key] for key in held - new} | {key: admitted + at for at, key in enumerate(new)}
        admitted += len(new)
    assert model.counts().admitted == admitted and model.counts().evicted > 50


def test_a_row_that_is_taken_again_is_drawn_afresh():
    model = Model(sw.serial(), 8, sw.optim.SGD(0), evict_idle=0, init=sw.init.uniform(2, 3), shards=1)
    model.train(range(8))
    first = model.look(range(8))
    model.train(range(8, 16))
    second = model.look(range(8, 16))
    assert np.unique([first, second]).size == 32 and 2 <= second.min() <= second.max() <= 3


def test_padding_bags_and_two_lookups_share_a_table():
    graph, session = sw.Graph(), sw.serial()
    table = sw.nn.KeyedEmbedding(graph, "items", 64, 2, admit_after=2, padding=0, init=1)
    bags, unused = sw.nn.embedding_bag(table, [[0, 5, 6], [0, 0, 7]]), table([8, 8])
    step = session.compile([bags, unused], sw.optim.SGD(0).minimize(bags.sum() + table([5]).sum()))
    step.run()
    assert [it[:, 0].tolist() for it in step.run().value] == [[1, 0], [0, 0]]


def test_a_dense_gradient_leaves_no_trace_in_a_new_keys_row():
    graph, session = sw.Graph(), sw.serial()
    table = sw.nn.KeyedEmbedding(graph, "items", 64, 2, init=1)
    rows = table(graph.input("keys", (None,), "int64"))
    step = session.compile(rows, sw.optim.SGD(0.25).minimize(rows.sum() + sw.square(table.weight).sum()))
    assert [step.run({"keys": [key]}).value[0, 0] for key in (1, 2, 2, 2)] == [0, 0, 1, 0.25]


def test_the_bits_are_a_serial_runs_after_a_machine_is_lost():
    def train(session, on_result=None):
        model = Model(session, 256, sw.optim.Adam(0.1), 4, admit_after=2, evict_idle=5, init=None, shards=4)
        options = {"steps": 200, "save_every": 60, "on_result": on_result}
        return model, sw.fit(model.step, lambda number: {"keys": batch(number)}, **options)

    with sw.local(4, 4, machines=4) as cluster, cluster.session("lossy") as session, sw.serial() as serial:
        victims = ["machine-0"]
        model, report = train(session, lambda at, _: at == 90 and victims and cluster.restart(victims.pop()))
        train(serial)
        assert report.lost_steps and state(session) == state(serial) and model.counts().evicted > 100


@pytest.mark.filterwarnings("error")
def test_growth_changes_no_lookup_and_makes_room(session):
    options = {"optimizer": sw.optim.RowAdagrad(0.1), "replicas": 3, "admit_after": 2, "init": None}
    small, keys = Model(session, 64, **options), np.concatenate([batch(number) for number in range(20)])
    small.train(keys)
    small.train(keys)
    before, held, totals = small.look(keys), small.held(), session.read("items/row_adagrad")
    session.grow(small.table, 3)
    with pytest.raises(sw.GraphError, match="items"):
        small.train(keys)
    large = Model(session, 192, **options)
    assert bits(large.look(keys)) == bits(before) and large.held() == held
    assert bits(session.read("items/row_adagrad")) == bits(np.tile(totals, 3))
    large.train(keys)
    assert large.held() > held and len(large.held()) > 2 * len(held) and large.counts().evicted == 0
    assert not [it.name for it in session.variables() if not it.name.startswith("items")]


def test_a_restore_goes_back_across_a_growth_and_forward_again(session):
    table = sw.Graph().variable("hashed", (7, 2), init=sw.init.normal(), shards=2)
    session.compile(updates=sw.optim.Adam(0.1).minimize(table[np.array([1, 6])].sum())).run()
    before, value, first = state(session), session.read(table), session.save()
    session.grow("hashed", 2, reserve=1)
    assert bits(session.read("hashed")) == bits(np.concatenate([value, value[1:]]))
    after, last = state(session), session.checkpoints()[-1]
    session.restore(first)
    assert state(session) == before
    session.restore(last)
    assert state(session) == after


def test_resharding_takes_the_index_along(session):
    model, keys = Model(session, admit_after=2), batch(0)
    model.train(keys)
    model.train(keys)
    before = model.look(keys)
    session.reshard("items", 3)
    assert bits(Model(session, admit_after=2, shards=3).train(keys)) == bits(before)


def test_a_grown_table_outlasts_a_lost_machine():
    with sw.local(2, 1, machines=2) as cluster, cluster.session("grown") as session:
        model = Model(session)
        model.train(range(20))
        model.train(range(20))
        session.grow("items", 2)
        grown = state(session)
        cluster.restart("machine-0")
        assert state(session) == grown


def test_a_write_during_growth_is_never_lost(cluster, monkeypatch):
    with cluster.session("raced") as session, cluster.session("raced") as other:
        table, replace = sw.Graph().variable("t", (4,), shards=2), control.replace
        session.read(table)
        monkeypatch.setattr(control, "replace", lambda *args: (other.write(table, 5), replace(*args)))
        with pytest.raises(sw.CheckpointError, match="nothing has changed"):
            session.grow("t", 2)
        assert state(session) == {"t": bits(np.full(4, 5, "float32"))}


@pytest.mark.parametrize("keeps_state", [False, True])
def test_a_warm_start_brings_the_keys_and_may_grow(cluster, keeps_state):
    with cluster.session(f"old {keeps_state}") as old, cluster.session(f"new {keeps_state}") as new:
        model, keys = Model(old, 64, OPTIMIZERS[1], init=None), batch(0)
        model.train(keys)
        model.train(keys)
        old.save()
        warm = sw.init.warm(old.workspace, state=keeps_state)
        with pytest.raises(sw.GraphError, match="whole factor"):
            Model(new, 96, OPTIMIZERS[1], graph=sw.Graph(init=warm))
        grown = Model(new, 128, OPTIMIZERS[1], graph=sw.Graph(init=warm), shards=3)
        assert bits(grown.look(keys)) == bits(model.look(keys))
        assert (new.read("items/adagrad") > 0.1001).any() == keeps_state


def test_a_plain_table_is_no_source_for_one_by_key():
    with sw.serial("plain") as old, sw.serial() as new:
        old.read(sw.Graph().variable("items", (64, 2)))
        old.save()
        with pytest.raises(sw.GraphError, match="no variable 'items/keys'"):
            Model(new, init=sw.init.from_checkpoint("plain"))


def test_a_table_by_key_is_no_source_for_a_plain_one(cluster):
    with cluster.session("by key") as old, cluster.session("by row") as new:
        Model(old).train([1, 2])
        old.save()
        rows = sw.Graph(init=sw.init.warm("by key")).variable("items", (64, 2))[np.array([1, 2])]
        with pytest.raises(sw.GraphError, match="starts from a table by key"):
            new.compile(rows).run()


def test_it_takes_at_most_24_more_bytes_a_row():
    model = Model(sw.serial(), 1024, admit_after=2, evict_idle=5)
    extra = [it for it in model.session.variables() if it.name != "items"]
    assert sum(np.prod(it.shape) * it.dtype.itemsize for it in extra) <= 24 * 1024


@pytest.mark.parametrize(
    ("mistake", "message"),
    [
        (lambda g, t: t(["a"]), "key_ids"),
        (lambda g, t: t(g.input("x", (2,))), "keys are integers"),
        (lambda g, t: sw.cond(g.input("c", (), "bool"), lambda: t([1]), lambda: t([2])), "branch or a loop"),
        (lambda g, t: sw.nn.KeyedEmbedding(g, "t", 8, 2), "name of its own"),
        (lambda g, t: sw.nn.KeyedEmbedding(g, "u", 0, 2), "capacity"),
        (lambda g, t: sw.nn.KeyedEmbedding(g, "u", 8, 2, admit_after=5000), "admit_after"),
        (lambda g, t: sw.nn.KeyedEmbedding(g, "u", 8, 2, init=np.ones((8, 2))), "array"),
    ],
)
def test_mistakes_are_refused_as_the_graph_is_built(mistake, message):
    table = sw.nn.KeyedEmbedding(graph := sw.Graph(), "t", 8, 2)
    with pytest.raises(sw.GraphError, match=message):
        mistake(graph, table)


def test_a_server_finds_new_and_evicted_keys_in_a_delta(cluster, tmp_path):
    with cluster.session("served") as session:
        model, keys = Model(session, 64, OPTIMIZERS[1], evict_idle=1, init=None), []
        for name, steps in ("monday", range(4)), ("tuesday", range(4, 12)):
            for number in steps:
                keys += list(batch(number))
                model.train(batch(number))
            session.save(keep=name)
        sw.serving.export(cluster.store, "served", tmp_path / "base", "monday", weights_only=True)
        sw.serving.export(
            cluster.store, "served", tmp_path / "delta", "tuesday", since="monday", weights_only=True
        )
        sw.serving.apply(tmp_path / "base", tmp_path / "delta")
        weights = sw.serving.load(tmp_path / "base")
        slots = sw.nn.key_slots(weights["items/keys"], keys)
        assert set(weights) == {"items", "items/keys"} and model.counts().evicted
        assert bits(np.where(slots[:, None] >= 0, weights["items"][slots], 0)) == bits(model.look(keys))


def test_a_program_that_grows_a_table_can_be_run_again(session):
    model = Model(session)
    model.train(range(20))
    for _ in range(2):
        session.grow(model.table, 2)
    assert session.read("items").shape == (128, 2)
    with pytest.raises(sw.GraphError, match="the workspace has it as"):
        session.grow(model.table, 3)


def test_a_copy_that_another_growth_has_left_does_not_take_a_tables_place(cluster, monkeypatch):
    with cluster.session("grown twice") as session, cluster.session("grown twice") as other:
        table, save = sw.Graph().variable("t", (4,), shards=2), session.save
        session.read(table)

        def save_after_another_has_begun():
            wanted = growth.plan(other.variables()[0], [], 2, 0)
            other.compile(wanted.declare_stand_ins(other.workspace, other.save().id, None))
            other.write(table, 5)
            monkeypatch.undo()
            return save()

        monkeypatch.setattr(session, "save", save_after_another_has_begun)
        session.grow("t", 2)
        assert session.read("t").tolist() == [5] * 8


def accumulating(session, name, capacity=8, **options):
    """A step that adds the gradient to a sum, one that applies and clears that, and a lookup."""
    graph = sw.Graph()
    table = sw.nn.KeyedEmbedding(graph, "items", capacity, 2, init=1, **options)
    rows, total = table(graph.input("keys", (None,), "int64")), graph.variable(name, (capacity, 2))
    gradient = sw.grad(-rows.sum(), table.weight)
    adding = total.scatter_add(gradient.ids, gradient.values)
    applying = [sw.optim.SGD(1, weight_decay=0.5).apply_gradients([(total, table.weight)]), total.assign(0)]
    return session.compile(updates=adding), session.compile(updates=applying), session.compile(rows)


def test_accumulated_gradients_go_to_their_own_keys(session):
    add, apply, look = accumulating(session, "items/sum", evict_idle=0)
    apply.run()
    for keys in range(8), range(8), range(1, 9), [8, 8, 1]:
        add.run({"keys": list(keys)})
    apply.run()
    assert look.run({"keys": [0, 1, 2, 8]}).value[:, 0].tolist() == [0, 3.5, 2.5, 2.5]


def test_gradients_cannot_be_kept_by_row_under_another_name():
    with pytest.raises(sw.GraphError, match=r"'sum' keeps its gradients.*'items/\.\.\.'"):
        accumulating(sw.serial(), "sum")


def test_clearing_a_sum_now_and_then_does_not_keep_idle_keys():
    graph, session = sw.Graph(), sw.serial()
    table = sw.nn.KeyedEmbedding(graph, "items", 8, 2, evict_idle=2)
    gradient = sw.grad(table(graph.input("keys", (None,), "int64")).sum(), table.weight)
    total = graph.variable("items/sum", (8, 2))
    updates = [total.scatter_add(gradient.ids, gradient.values)]
    with sw.when(graph.input("clears", (), "bool")):
        updates.append(total.assign(0))
    step = session.compile(updates=updates)
    for keys in [range(8), *[[0]] * 4, [9]]:
        step.run({"keys": list(keys), "clears": True})
    assert table.counts(session).evicted == 1


@pytest.mark.parametrize("fault", ["leader", "rollback"])
def test_a_fault_just_after_the_swap_leaves_one_whole_table(monkeypatch, fault):
    replace = control.replace
    with (
        sw.local(2, 1, machines=2, masters=3) as cluster,
        cluster.session("t") as session,
        sw.serial() as calm,
    ):
        model, twin = (Model(it, optimizer=OPTIMIZERS[3], admit_after=2) for it in (session, calm))
        for number in range(4):
            model.train(batch(number))
            twin.train(batch(number))
        tick = cluster.session("t").compile(updates=sw.Graph().variable("tick", 2, shards=2).add(1))

        def replace_and_fail(*arguments):
            monkeypatch.setattr(control, "replace", replace)
            tick.run()
            replace(*arguments)
            leader = cluster.address.split(",").index(session.status()["leader"])
            cluster.restart(f"master-{leader}" if fault == "leader" else "machine-0")

        def table():
            return {name: it for name, it in state(session).items() if not re.search("tick|replaced", name)}

        monkeypatch.setattr(control, "replace", replace_and_fail)
        if fault == "rollback":
            with pytest.raises(sw.StepsLost) as error:
                session.grow(model.table, 2)
            session.acknowledge(error.value)
            assert table() == state(calm)
        for it in model, model, twin:
            it.session.grow(it.table, 2)
        assert table() == state(calm)
