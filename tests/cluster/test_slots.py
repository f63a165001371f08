"""Only a table by key may use the slot of an absent key. As a user's id, that number is out of range."""

import numpy as np
import pytest
from probes import state

import stepwise as sw
from stepwise._session.placers import PLACERS
from stepwise.keyed import NO_KEY


def in_replicas(function, ids):
    return sw.replicate(function, 4)(ids)


def training(rows):
    return None, sw.optim.Adagrad(0.1).minimize(sw.sin(rows).sum())


USES = {
    "lookup": lambda t, ids: (t[ids], ()),
    "lookups": lambda t, ids: (in_replicas(lambda it: t[it], ids), ()),
    "bags": lambda t, ids: (in_replicas(lambda it: t[it].sum(1), ids), ()),
    "sum": lambda t, ids: (sw.grad(t[ids].sum(), t).values, ()),
    "sums": lambda t, ids: (sw.grad(in_replicas(lambda it: t[it].sum(1), ids).sum(), t).values, ()),
    "training": lambda t, ids: training(in_replicas(lambda it: t[it], ids)),
    "training of bags": lambda t, ids: training(in_replicas(lambda it: t[it].mean(1), ids)),
    "add": lambda t, ids: (None, t.scatter_add(ids, 1.0)),
    "assign": lambda t, ids: (None, t.scatter_assign(ids, 1.0)),
}


@pytest.fixture(scope="module")
def cluster():
    with sw.local(2, 4, machines=6) as cluster:
        yield cluster


@pytest.fixture(params=["serial", *PLACERS])
def placed(request):
    is_serial = request.param == "serial"
    opener = sw.serial if is_serial else request.getfixturevalue("cluster").session
    with opener(request.node.name) as session:
        yield session, "cost" if is_serial else request.param


def assert_refused(session, step):
    ids = np.arange(16).reshape(8, 2)
    step.run({"ids": ids})
    before, ids[5, 1] = state(session), NO_KEY
    with pytest.raises(sw.StepFailed, match=f"{NO_KEY} is out of"):
        step.run({"ids": ids})
    assert state(session) == before


@pytest.mark.parametrize("shards", [1, 3])
@pytest.mark.parametrize("use", USES)
def test_an_ordinary_table_refuses_it(placed, use, shards):
    (session, placer), graph = placed, sw.Graph()
    table = graph.variable("table", (40, 3), init=sw.init.normal(), shards=shards)
    step = USES[use](table, graph.input("ids", (8, 2), "int64"))
    assert_refused(session, session.compile(*step, placer=placer))


@pytest.mark.parametrize("is_own", [False, True])
def test_so_do_rows_that_are_looked_up_by_id_beside_keys(placed, is_own):
    (session, placer), graph = placed, sw.Graph()
    keyed, ids = sw.nn.KeyedEmbedding(graph, "items", 40, 3, shards=2), graph.input("ids", (8, 2), "int64")
    table = keyed.weight if is_own else graph.variable("table", (40, 3), shards=2)
    step = training(in_replicas(lambda it: keyed(it) + table[it], ids))
    assert_refused(session, session.compile(*step, placer=placer))


def test_so_does_a_read(cluster):
    table = sw.Graph().variable("table", (40, 3))
    with cluster.session("read") as session, sw.serial() as serial:
        for each in session, serial:
            with pytest.raises(sw.InvalidRequest, match=str(NO_KEY)):
                each.read(table, [NO_KEY])


def test_so_does_a_gradient_of_both_whose_lookups_do_not_run():
    table = sw.nn.KeyedEmbedding(graph := sw.Graph(), "items", 8, 2)
    loss = table([1]).sum() + table.weight[graph.input("ids", (2,), "int64")].sum()
    step = sw.serial().compile(sw.grad(loss, table.weight).ids)
    assert step.run({"ids": [1, 5]}).value.tolist() == [1, 5]
    with pytest.raises(sw.StepFailed, match=f"{NO_KEY} is out of"):
        step.run({"ids": [1, NO_KEY]})


@pytest.mark.parametrize("is_per_replica", [False, True])
def test_so_does_such_a_gradient_in_replicas(placed, is_per_replica):
    (session, placer), graph = placed, sw.Graph()
    keyed, ids = sw.nn.KeyedEmbedding(graph, "items", 40, 3, shards=2), graph.input("ids", (8, 2), "int64")

    def loss(ids):
        return keyed(ids).sum() + keyed.weight[ids].sum()

    if is_per_replica:
        values = in_replicas(lambda it: sw.grad(loss(it), keyed.weight).values, ids)
    else:
        values = sw.grad(in_replicas(loss, ids).sum(), keyed.weight).values
    assert_refused(session, session.compile(values, placer=placer))
