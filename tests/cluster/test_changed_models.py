"""Warm starts of a changed model: each keeps its predictions and its optimizer's state, or raises."""

import os
import secrets

import ml_dtypes
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from probes import bits
from safetensors.numpy import save_file

import stepwise as sw

RANDOM = sw.init.uniform(-1, 1, seed=3)
OPTIMIZERS = [sw.optim.SGD(0.1, 0.9), sw.optim.Adagrad(0.1), sw.optim.RowAdagrad(0.1), sw.optim.AdamW(0.1)]


@pytest.fixture(scope="module")
def files(tmp_path_factory):
    return tmp_path_factory.mktemp("files")


@pytest.fixture(scope="module")
def cluster(files):
    with sw.local(3, 1, read_roots=files) as cluster:
        yield cluster


@pytest.fixture(params=["cluster", "serial"])
def nights(request):
    """Sessions on two workspaces of this test's own."""
    opener = request.getfixturevalue("cluster").session if request.param == "cluster" else sw.serial
    with opener(f"{request.node.name}-old") as old, opener(f"{request.node.name}-new") as new:
        yield old, new


def trained(session, init, optimizer, steps, rows=6):
    table = sw.Graph().variable("items", (rows, 2), init=init, shards=2)
    step = session.compile(updates=optimizer.minimize(((table[np.array([1, 4])] - 5) ** 2).sum()))
    for _ in range(steps):
        step.run()
    return session.read(table)


def saved(session, shape, name="w"):
    value = session.read(sw.Graph().variable(name, shape, init=RANDOM, shards=2))
    session.save()
    return value


def ranker(graph, features):
    """Predictions, and their loss. Its first layer has the features' rows in the order given."""
    ids = np.arange(12).reshape(4, 3) % 7
    tables = {name: sw.nn.Embedding(graph, name, 7, 2, shards=2) for name in features}
    x = sw.concatenate([tables[name](ids[:, "abc".index(name)]) for name in features], axis=1)
    y = sw.nn.Linear(graph, "top", 2 * len(features), 1)(x)
    return y, ((y - 1) ** 2).mean()


@pytest.mark.filterwarnings("error")
@pytest.mark.parametrize("optimizer", OPTIMIZERS, ids=lambda it: type(it).__name__)
def test_an_optimizers_state_follows_its_variable(nights, optimizer):
    old, new = nights
    trained(old, RANDOM, optimizer, 5)
    old.save()
    warm = trained(new, sw.init.from_checkpoint(old.workspace), optimizer, 5)
    assert bits(warm) == bits(trained(old, RANDOM, optimizer, 5))


@pytest.mark.parametrize(("state", "optimizer"), [(False, OPTIMIZERS[1]), (True, OPTIMIZERS[3])])
def test_state_begins_afresh_if_that_is_asked_for_or_the_optimizer_is_another(nights, state, optimizer):
    old, new = nights
    weights = trained(old, RANDOM, OPTIMIZERS[1], 5)
    old.save()
    warm = trained(new, sw.init.from_checkpoint(old.workspace, state=state), optimizer, 3)
    assert bits(warm) == bits(trained(sw.serial(), weights, optimizer, 3))


@pytest.mark.parametrize("has_state", [False, True])
def test_state_follows_from_a_file_that_has_it(nights, files, has_state):
    (old, new), optimizer = nights, OPTIMIZERS[3]
    weights, path = trained(old, RANDOM, optimizer, 5), files / old.workspace
    old.export(path, None if has_state else ["items"])
    expected = (
        trained(old, RANDOM, optimizer, 2) if has_state else trained(sw.serial(), weights, optimizer, 2)
    )
    assert bits(trained(new, sw.init.from_file(path), optimizer, 2)) == bits(expected)


@pytest.mark.parametrize("shape", [(7, 4), (6, 5)])
def test_another_shape_is_never_filled_in_unasked(nights, files, shape):
    old, new = nights
    saved(old, (6, 4))
    old.export(files / old.workspace)
    for init in sw.init.from_checkpoint(old.workspace), sw.init.from_file(files / old.workspace):
        with pytest.raises(sw.GraphError, match=r"does not fit.*say where its values go"):
            new.read(sw.Graph().variable("w", shape, init=init))
    assert new.variables() == []


def test_repeating_grows_a_table_and_its_state(nights):
    old, new = nights
    weights = trained(old, RANDOM, OPTIMIZERS[2], 3)
    old.save()
    init = sw.init.from_checkpoint(old.workspace, rest="repeat")
    with pytest.raises(sw.GraphError, match="whole factor"):
        trained(new, init, OPTIMIZERS[2], 0, rows=16)
    assert bits(trained(new, init, OPTIMIZERS[2], 0, rows=18)) == bits(np.tile(weights, (3, 1)))
    assert bits(new.read("items/row_adagrad")) == bits(np.tile(old.read("items/row_adagrad"), 3))


@pytest.mark.parametrize("hashed_by", ["column", "operation"])
def test_a_hashed_table_grows_only_by_repeating(nights, files, hashed_by):
    old, new = nights
    pq.write_table(pa.table({"id": np.arange(64) * 977}), path := files / f"{old.workspace}.parquet")

    def lookups(session, rows, init, count=None):
        graph = sw.Graph()
        column = sw.data.hashed(count or rows) if hashed_by == "column" else "int64"
        ids = sw.data.parquet(graph, "data", path, {"id": column}, 64).batch()["id"]
        table = graph.variable("table", (rows, 2), init=init, shards=3)
        return session.compile(table[ids if hashed_by == "column" else sw.hash(ids) % rows]).run().value

    before, repeat = lookups(old, 10, RANDOM), sw.init.from_checkpoint(old.workspace, rest="repeat")
    old.save()
    with pytest.raises(sw.GraphError, match="ids are hashed to its rows"):
        lookups(new, 30, sw.init.from_checkpoint(old.workspace, rest=RANDOM))
    if hashed_by == "column":
        with pytest.raises(sw.GraphError, match=r"hashed to \[25\]"):
            lookups(new, 30, repeat, count=25)
    assert bits(lookups(new, 30, repeat)) == bits(before)


@pytest.mark.filterwarnings("error")
def test_a_table_keeps_the_hash_that_it_was_trained_with(nights, files):
    old, new = nights
    pq.write_table(pa.table({"id": np.arange(64) * 977}), path := files / f"{old.workspace}.parquet")

    def lookups(session, rows, init, column):
        graph = sw.Graph()
        ids = sw.data.parquet(graph, "data", path, {"id": column}, 64, epochs=None).batch()["id"]
        return bits(session.compile(graph.variable("table", (rows, 2), init=init)[ids]).run().value)

    before, warm = (
        lookups(old, 11, RANDOM, sw.data.hashed(11, reserve=1)),
        sw.init.warm(old.workspace, state=False),
    )
    old.save()
    for session, column in [(old, sw.data.hashed(11)), (new, sw.data.hashed(9, reserve=1))]:
        with pytest.raises(sw.GraphError, match=r"its rows are for sw.data.hashed\(11, reserve=1\)"):
            lookups(session, 11, RANDOM if session is old else warm, column)
    new.grow("table", 3)
    assert lookups(new, 31, RANDOM, sw.data.hashed(31, reserve=1)) == before


@pytest.mark.parametrize("axis", [0, 1, 2])
@pytest.mark.parametrize("source", ["checkpoint", "file"])
def test_columns_move_along_any_axis(nights, files, axis, source):
    old, new = nights
    value, old_to_new = saved(old, (6, 6, 6)), np.array([5, 6, -1, 0, 3, 2])
    old.export(files / old.workspace)
    moves, shape = sw.init.columns(old_to_new, 0.5, axis=axis), tuple(np.roll([8, 6, 6], axis))
    init = sw.init.from_checkpoint(old.workspace, rest=moves)
    init = init if source == "checkpoint" else sw.init.from_file(files / old.workspace, rest=moves)
    expected = np.full(shape, 0.5, "float32")
    expected.swapaxes(0, axis)[old_to_new[old_to_new >= 0]] = value.swapaxes(0, axis)[old_to_new >= 0]
    assert bits(new.read(sw.Graph().variable("w", shape, init=init, shards=3))) == bits(expected)


@pytest.mark.parametrize("old_to_new", [[], [0, 0], [-1], [0.5], [[0]], [-2, 0]])
def test_a_move_that_makes_no_sense_is_refused(old_to_new):
    with pytest.raises(ValueError, match="old_to_new"):
        sw.init.columns(old_to_new)


@pytest.mark.filterwarnings("error")
def test_one_call_starts_a_model_that_has_gained_a_feature(nights):
    (old, new), optimizer = nights, sw.optim.Adam(0.1)
    y, loss = ranker(graph := sw.Graph(), "ac")
    step = old.compile(updates=[optimizer.minimize(loss), graph.variable("steps", (), "int64").add(1)])
    for _ in range(3):
        step.run()
    old.save()
    moved = {"top/weight": sw.init.columns([0, 1, 4, 5], axis=0)}
    graph = sw.Graph(init=sw.init.warm(old.workspace, new="b/*", moved=moved))
    wider, loss = ranker(graph, "abc")
    count = graph.variable("steps", (), "int64", trainable=False)
    new.compile(updates=[optimizer.minimize(loss), count.add(1)])
    np.testing.assert_allclose(new.compile(wider).run().value, old.compile(y).run().value, rtol=1e-6)
    assert bits(new.read("top/weight/adam_v")[[0, 1, 4, 5]]) == bits(old.read("top/weight/adam_v"))
    assert [new.read(it) for it in ("steps", "a/weight/adam_steps", "b/weight/adam_steps")] == [3, 3, 0]
    assert new.read("b/weight").all()


def test_a_warm_model_goes_on_after_its_source_has_gone(nights):
    (old, new), optimizer = nights, OPTIMIZERS[3]
    trained(old, RANDOM, optimizer, 2)
    old.save()
    trained(new, warm := sw.init.from_checkpoint(old.workspace), optimizer, 2)
    expected = trained(old, RANDOM, optimizer, 4)
    old.drop_workspace()
    assert bits(trained(new, warm, optimizer, 2)) == bits(expected)


def test_one_error_lists_all_that_does_not_fit(nights):
    old, new = nights
    old.compile(ranker(sw.Graph(), "a")[0])
    old.save()
    with pytest.raises(sw.GraphError) as error:
        new.compile(ranker(sw.Graph(init=sw.init.warm(old.workspace)), "abc")[0])
    assert all(f"variable '{name}/weight' at" in str(error.value) for name in ("b", "c", "top"))
    assert new.variables() == []
    with pytest.raises(sw.GraphError, match=r"moved= has.*tpo"):
        new.compile(ranker(sw.Graph(init=sw.init.warm(old.workspace, moved={"tpo/*": 0})), "a")[0])


def test_appended_rows_come_from_the_variables_own_initializer(nights):
    old, new = nights
    value, fresh = saved(old, (6, 4)), sw.init.normal(seed=1)
    graph = sw.Graph(init=sw.init.warm(old.workspace, moved={"w": "append"}))
    cold = sw.serial().read(sw.Graph().variable("w", (9, 4), init=fresh))
    assert bits(new.read(graph.variable("w", (9, 4), init=fresh))) == bits(np.concatenate([value, cold[6:]]))


def test_a_models_warm_start_leaves_datasets_and_metrics_alone(nights, files):
    pq.write_table(pa.table({"y": [0.0, 1.0] * 4}), path := files / f"{nights[0].workspace}.parquet")
    for session, init in zip(nights, [None, sw.init.warm(nights[0].workspace)], strict=True):
        graph = sw.Graph(init=init)
        y = sw.data.parquet(graph, "data", path, {"y": "float32"}, 8).batch()["y"]
        auc, total = sw.metrics.StreamingAUC(graph, "auc"), graph.variable("total", ())
        session.compile(updates=[auc.update(y, y), total.add(y.sum())]).run()
        session.save()
    assert session.read(total) == 8 and session.read(auc.counts).sum() == 8


@pytest.mark.parametrize("make", [sw.init.warm, sw.init.from_checkpoint])
def test_a_layers_bias_starts_with_its_weight(nights, make):
    old, new = nights
    layer = sw.nn.Linear(sw.Graph(), "layer", 3, 2)
    old.compile(updates=[layer.weight.add(1), layer.bias.add(2)]).run()
    old.save()
    assert new.read(sw.nn.Linear(sw.Graph(), "layer", 3, 2, init=make(old.workspace)).bias).tolist() == [2, 2]


@pytest.mark.parametrize("source", ["another workspace", "a file", "a named checkpoint", "another variable"])
@pytest.mark.parametrize("first", ["formula", "array", "grown"])
def test_a_warm_start_of_a_variable_that_began_cold_is_refused(nights, files, source, first):
    (old, new), shape = nights, (60_000, 4)
    saved(old, shape)
    old.export(files / old.workspace)
    init = np.ones(shape, "float32") if first == "array" else RANDOM
    new.read(sw.Graph().variable("w", (30_000, 4) if first == "grown" else shape, init=init, shards=2))
    new.grow("w", 2 if first == "grown" else 1)
    init = {
        "another workspace": sw.init.from_checkpoint(old.workspace),
        "a file": sw.init.from_file(files / old.workspace),
        "a named checkpoint": sw.init.from_checkpoint(new.workspace, checkpoint=new.save()),
        "another variable": sw.init.from_checkpoint(new.workspace, "v"),
    }[source]
    with pytest.raises(sw.GraphError, match="began cold"):
        new.compile(sw.Graph().variable("w", shape, init=init, shards=2)[0]).run()


@pytest.mark.filterwarnings("error")
def test_a_variable_that_starts_from_its_own_last_save_goes_on(nights):
    (session, _), optimizer = nights, OPTIMIZERS[3]
    trained(session, RANDOM, optimizer, 2)
    session.save()
    warm = trained(session, sw.init.warm(session.workspace), optimizer, 2)
    assert bits(warm) == bits(trained(sw.serial(), RANDOM, optimizer, 4))


@pytest.mark.parametrize("named", [False, True])
def test_state_comes_from_the_checkpoint_that_its_variable_did(nights, named):
    (old, new), optimizer = nights, OPTIMIZERS[3]
    trained(old, RANDOM, optimizer, 2)
    old.save(keep="best")
    init = sw.init.from_checkpoint(old.workspace, checkpoint="best" if named else None)
    new.read(sw.Graph().variable("items", (6, 2), init=init, shards=2))
    old.keep("best", "first")
    expected = trained(old, RANDOM, optimizer, 3)
    old.keep(old.save(), "best", replace=True)
    assert bits(trained(new, init, optimizer, 3)) == bits(expected)


def test_and_so_does_the_rest_of_a_model(nights):
    old, new = nights
    a, b = (cold.variable(name, 2) for cold in [sw.Graph()] for name in "ab")
    (step := old.compile(updates=[a.add(1), b.add(1)])).run()
    old.save()
    a, b = (warm.variable(name, 2) for warm in [sw.Graph(init=sw.init.warm(old.workspace))] for name in "ab")
    new.read(a)
    step.run()
    old.save()
    assert new.read(b).tolist() == [1, 1]


def test_state_is_refused_if_that_checkpoint_has_gone(nights):
    (old, new), optimizer = nights, OPTIMIZERS[3]
    trained(old, RANDOM, optimizer, 2)
    first, init = old.save(), sw.init.from_checkpoint(old.workspace)
    new.read(sw.Graph().variable("items", (6, 2), init=init, shards=2))
    while first.id in [it.id for it in old.checkpoints()]:
        trained(old, RANDOM, optimizer, 1)
        old.save()
    with pytest.raises(sw.GraphError, match="same checkpoint as the rest of its model"):
        trained(new, init, optimizer, 1)


def test_or_if_its_file_has_been_replaced(nights, files):
    (old, new), optimizer = nights, OPTIMIZERS[3]
    trained(old, RANDOM, optimizer, 2)
    old.export(path := files / old.workspace)
    os.utime(path, (1, 1))
    new.read(sw.Graph().variable("items", (6, 2), init=sw.init.from_file(path), shards=2))
    trained(old, RANDOM, optimizer, 2)
    old.export(path)
    with pytest.raises(sw.GraphError, match="does not belong with 'items'"):
        trained(new, sw.init.from_file(path), optimizer, 1)


def test_the_store_records_where_a_variable_came_from(tmp_path):
    with sw.local(1, 1, store=tmp_path) as cluster, cluster.session("new") as new:
        saved(old := cluster.session("old"), (6, 4))
        new.read(sw.Graph().variable("w", (6, 4), init=sw.init.from_checkpoint("old")))
        new.save()
        source = old.checkpoints()[-1].id
    with sw.local(1, 1, store=tmp_path) as cluster, cluster.session("new") as new:
        assert new.variables()[0].provenance == ("old", source)


def hashed_lookups(session, files, counts, rows=20, init=RANDOM, says=False):
    """A count above zero is a hashed column's, one below zero is for `sw.hash`, and zero is no column."""
    pq.write_table(pa.table({"id": np.arange(64) * 977}), path := files / f"{session.workspace}.parquet")
    columns = {f"{at}": sw.data.hashed(abs(count), source="id") for at, count in enumerate(counts) if count}
    graph = sw.Graph()
    graph.hashes_unchanged = says
    batch = sw.data.parquet(graph, secrets.token_hex(), path, columns | {"id": "int64"}, 64).batch()
    table = graph.variable("table", (rows, 2), init=init)
    ids = [batch[f"{at}"] if it > 0 else sw.hash(batch["id"]) % -it for at, it in enumerate(counts) if it]
    return session.compile([table[it] for it in ids]).run()


@pytest.mark.parametrize(("before", "after"), [([-20], [-19]), ([20], [-20]), ([20, 10], [20, 11])])
def test_any_change_of_hash_that_the_graph_shows_is_refused(nights, files, before, after):
    old, new = nights
    hashed_lookups(old, files, before)
    hashed_lookups(old, files, [0] * (len(before) - 1) + before[-1:])
    old.save()
    for session, init in (old, RANDOM), (new, sw.init.from_checkpoint(old.workspace)):
        with pytest.raises(sw.GraphError, match="its rows are for"):
            hashed_lookups(session, files, after, init=init)
        session.drop("table/hashed")
        hashed_lookups(session, files, after, init=init)


@pytest.mark.parametrize("after", [[10, 20], [20, 20], [10]])
def test_two_columns_of_one_table_may_not_swap_their_counts(nights, files, after):
    old, new = nights
    hashed_lookups(old, files, [20, 10])
    old.save()
    for session, init in (old, RANDOM), (new, sw.init.from_checkpoint(old.workspace)):
        with pytest.raises(sw.GraphError, match=r"its rows are for .* of '[01]'"):
            hashed_lookups(session, files, after, init=init)
        hashed_lookups(session, files, [20, 10], init=init)
        session.drop("table/hashed")
        hashed_lookups(session, files, after, init=init)
        with pytest.raises(sw.GraphError, match="its rows are for"):
            hashed_lookups(session, files, [20, 10], init=init)


def test_a_column_is_known_by_its_name_and_by_its_source(files):
    pq.write_table(pa.table({it: np.arange(8) for it in "abcd"}), path := files / "sources.parquet")

    def look_up(**columns):
        graph = sw.Graph()
        columns = {name: sw.data.hashed(count, source=source) for name, (source, count) in columns.items()}
        batch = sw.data.parquet(graph, secrets.token_hex(), path, columns, 8).batch()
        table = graph.variable("table", (20, 2))
        session.compile([table[batch[name]] for name in columns]).run()

    with sw.serial("sources") as session:
        look_up(x=("a", 20), y=("b", 10))
        look_up(renamed=("a", 20), y=("b", 10), added=("c", 10))
        for columns in {"p": ("a", 10), "q": ("b", 20)}, {"x": ("d", 10)}, {"added": ("c", 20)}:
            with pytest.raises(sw.GraphError, match="its rows are for"):
                look_up(**columns)
        # What was refused has left no record of its new names.
        look_up(p=("a", 20), q=("b", 10), x=("d", 20))


@pytest.mark.parametrize("are_slices", [False, True])
def test_nor_may_two_features_that_the_graph_hashes(are_slices):
    def look_up(*counts):
        graph = sw.Graph()
        table, both = graph.variable("table", (20, 2)), graph.input("both", (4, 2), "int64")
        ids = [both[:, at] if are_slices else graph.input(f"id{at}", 4, "int64") for at in range(2)]
        step = session.compile([table[sw.hash(it) % count] for it, count in zip(ids, counts, strict=True)])
        step.run({"both": np.ones((4, 2), "int64")} if are_slices else {"id0": [1] * 4, "id1": [2] * 4})

    with sw.serial("hashed") as session:
        look_up(20, 10)
        look_up(20, 10)
        with pytest.raises(sw.GraphError, match="its rows are for"):
            look_up(10, 20)


def test_a_table_from_before_ids_could_be_reserved_may_not_reserve_any(files):
    pq.write_table(pa.table({"id": np.arange(8)}), path := files / "reserving.parquet")

    def look_up(reserve):
        graph, columns = sw.Graph(), {"id": sw.data.hashed(20, reserve=reserve)}
        batch = sw.data.parquet(graph, "train", path, columns, 2).batch()
        session.compile(graph.variable("table", (20, 2))[batch["id"]]).run()

    with sw.serial("reserving") as session:
        look_up(0)
        # Release 0.2 kept no record, and had a plain hash of the files' contents.
        session.write("train/order", [12345], rows=[1])
        session.drop("table/hashed")
        session._notes.drops.clear()
        for _ in range(2):
            with pytest.raises(sw.GraphError, match=r"rows are for sw.data.hashed\(20, reserve=0\)"):
                look_up(1)
        look_up(0)
        session.drop("table/hashed")
        look_up(1)


def test_a_table_whose_features_have_no_records_gets_them(nights, files):
    hashed_lookups(session := nights[0], files, [20, 10])
    for name in [it.name for it in session.variables() if it.name.startswith("table/hashed/")]:
        session.drop(name)
    hashed_lookups(session, files, [20, 10])
    with pytest.raises(sw.GraphError, match="its rows are for"):
        hashed_lookups(session, files, [10, 20])


def test_a_table_with_no_record_gets_one_though_its_source_has_gone(nights, files):
    old, new = nights
    saved(old, (20, 2), "table")
    new.read(sw.Graph().variable("table", (20, 2), init=(init := sw.init.from_checkpoint(old.workspace))))
    old.drop_workspace()
    with pytest.raises(sw.GraphError, match="hashes_unchanged"):
        hashed_lookups(new, files, [20], init=init)
    hashed_lookups(new, files, [20], init=init, says=True)
    with pytest.raises(sw.GraphError, match="its rows are for"):
        hashed_lookups(new, files, [19], init=init)


@pytest.mark.parametrize("counts", [[16], [20, 10], [-16]])
def test_a_table_is_not_grown_if_that_would_change_its_lookups(nights, files, counts):
    hashed_lookups(session := nights[0], files, counts)
    with pytest.raises(sw.GraphError, match="hashed alike to its 20 rows"):
        session.grow("table", 2)


@pytest.mark.parametrize("dtype", ["float32", "float64"])
@pytest.mark.parametrize("half", [np.float16, ml_dtypes.bfloat16])
def test_half_precision_weights_are_widened_exactly(nights, files, half, dtype):
    value = np.random.default_rng(0).normal(size=(101, 3)).astype(half)
    save_file({"w": value}, path := files / nights[0].workspace)
    variable = sw.Graph().variable("w", value.shape, dtype, sw.init.from_file(path), shards=3)
    assert bits(nights[0].read(variable)) == bits(value.astype(dtype))
