"""A table by key takes trained vectors and ranks its keys, and refuses the ways that would go by row."""

import numpy as np
import pytest
from safetensors.numpy import save_file

import stepwise as sw
from stepwise import keyed

RANDOM = np.random.default_rng(0)
KEYS, VECTORS = RANDOM.integers(-(2**62), 2**62, 200), RANDOM.normal(size=(200, 4)).astype("float32")


@pytest.fixture(scope="module")
def files(tmp_path_factory):
    return tmp_path_factory.mktemp("files")


@pytest.fixture(scope="module")
def cluster(files):
    with sw.local(2, 2, machines=2, read_roots=files) as cluster:
        yield cluster


@pytest.fixture(params=["cluster", "serial"])
def open_session(request):
    opener = request.getfixturevalue("cluster").session if request.param == "cluster" else sw.serial
    return lambda name="": opener(f"{request.node.name}{name}")


@pytest.fixture
def session(open_session):
    with open_session() as session:
        yield session


def table(capacity=2048, **options):
    return sw.nn.KeyedEmbedding(sw.Graph(), "items", capacity, 4, shards=2, **options)


def look(session, items, keys):
    return session.compile(items(np.array(keys))).run().value


def trainer(session, items):
    rows = items(items.graph.input("keys", (None,), "int64"))
    step = session.compile(updates=sw.optim.Adagrad(0.5).minimize(-rows.sum()))
    return lambda keys: step.run({"keys": keys})


@pytest.mark.parametrize("options", [{}, {"admit_after": 3, "evict_idle": 5}])
def test_inserted_vectors_are_found_and_replace_those_of_held_keys(session, options, monkeypatch):
    monkeypatch.setattr(keyed, "_INSERTED_BYTES", 3000)
    items = table(**options)
    items.insert(session, KEYS[:120], -VECTORS[:120])
    items.insert(session, [*KEYS[60:], KEYS[70]], [*VECTORS[60:], VECTORS[0]])
    expected = np.concatenate([-VECTORS[:60], VECTORS[60:70], VECTORS[:1], VECTORS[71:], np.zeros((1, 4))])
    assert (look(session, items, [*KEYS, 5]) == expected).all()
    assert items.counts(session) == (200, 0, 0)


def test_an_inserted_key_gets_fresh_state_in_a_dead_row_and_trains_on(session):
    train = trainer(session, items := table(1024))
    for _ in range(3):
        train(KEYS[:100])
    session.grow(items, 2)
    train = trainer(session, items := table(2048))
    items.insert(session, KEYS[100:], np.zeros((100, 4)))
    train(KEYS)
    assert np.allclose(look(session, items, KEYS[100:]), 0.5 / 1.1**0.5)


def test_an_insertion_turns_no_key_away_in_silence(session):
    items = table(8, padding=7)
    with pytest.raises(sw.StepFailed, match="no room"):
        items.insert(session, KEYS[:9], VECTORS[:9])
    assert not look(session, items, KEYS).any()
    with pytest.raises(sw.GraphError, match="key 7 is padding"):
        items.insert(session, [7], VECTORS[:1])
    with pytest.raises(sw.GraphError, match="a row of 4 for each"):
        items.insert(session, KEYS[:2], VECTORS[:3])
    items.insert(session, [7, *KEYS[:8]], [np.zeros(4), *VECTORS[:8]])
    assert (look(session, items, KEYS[:8]) == VECTORS[:8]).all()


def test_a_named_run_makes_each_insertion_once(cluster):
    def program(vectors=VECTORS):
        with cluster.session("once", run="night") as session:
            items = table()
            loss = sw.square(items(items.graph.input("keys", (None,), "int64"))).sum()
            step = session.compile(loss, sw.optim.Adagrad(0.1).minimize(loss))
            for sign in (1, -1, 1):
                items.insert(session, KEYS, sign * vectors)
            sw.fit(step, [{"keys": KEYS}] * 5, progress=False)
            return look(session, items, KEYS)

    trained = program()
    assert 0 < np.abs(trained - VECTORS).max() < 0.6 and (program() == trained).all()
    with pytest.raises(sw.KeyConflict):
        program(2 * VECTORS)
    with cluster.session("once", run="night") as session:
        table().insert(session, KEYS, 2 * VECTORS, key="again")
        assert (look(session, table(), KEYS) == 2 * VECTORS).all()


def test_top_k_gives_the_best_keys_before_and_after_a_growth(session):
    queries, items = RANDOM.normal(size=(30, 4)).astype("float32"), table(init=9)
    for vectors in (VECTORS, -VECTORS):
        items.insert(session, KEYS, vectors)
        scores, keys = session.compile(items.top_k(queries, 10)).run().value
        assert (keys == KEYS[np.argsort(-queries @ vectors.T)[:, :10]]).all()
        assert np.allclose(scores, -np.sort(-queries @ vectors.T)[:, :10], atol=1e-5)
        session.grow(items, 2)
        items = table(2 * items.capacity, init=9)


@pytest.mark.parametrize(
    ("shards", "dtype"), [(1, "float32"), (3, "float32"), (2, "bfloat16"), (2, "float64")]
)
def test_a_plain_tables_top_k_gives_the_bits_of_a_ranking_of_all_scores(session, shards, dtype):
    """Half of the rows have twins, which may be in another slice or another shard."""
    g, rows = sw.Graph(), RANDOM.normal(size=(30_000, 40))
    items = g.variable("items", (40_000, 40), dtype, shards=shards)
    session.write(items, np.r_[rows, rows[:10_000]])
    queries = g.input("queries", (None, 2, 40), items.computed_dtype)
    both = [items.top_k(queries, 9), sw.top_k(queries @ items.T, 9)]
    gradients = [sw.grad(scores.sum(), queries) for scores, _ in both]
    step = session.compile([*both[0], *both[1], *gradients, items.top_k(queries[0, 0], 1)[1]])
    scores, ids, all_scores, all_ids, *gradients, one = step.run(
        {"queries": RANDOM.normal(size=(7, 2, 40))}
    ).value
    np.testing.assert_equal((scores, ids), (all_scores, all_ids))
    assert np.allclose(*gradients, atol=1e-4) and one == ids[0, 0, :1]
    for wrong, why in ((np.ones((3, 39)), "cannot be queries"), (1.0, "a matrix and queries")):
        with pytest.raises(sw.GraphError, match=why):
            items.top_k(wrong, 1)
    with pytest.raises(sw.GraphError, match="has no 40001 rows"):
        items.top_k(queries, 40_001)


def test_top_k_of_too_few_keys_and_in_replicas(session):
    items = table(64, init=9)
    items.insert(session, [3, 4], np.eye(4)[:2])
    best = sw.replicate(lambda queries: items.top_k(queries, 3), 2)(
        items.graph.constant(-np.eye(4, dtype="f")[:2])
    )
    scores, keys = session.compile(best).run().value
    assert scores.tolist() == [[0, -1, -np.inf]] * 2 and keys[:, :2].tolist() == [[4, 3], [3, 4]]
    assert not look(session, items, keys[:, 2]).any()


@pytest.mark.parametrize(
    "rank",
    [
        lambda weight: sw.top_k(VECTORS @ weight.T, 10),
        lambda weight: (weight / sw.norm(weight, axis=1, keepdims=True)) @ VECTORS[0],
        lambda weight: sw.argmin(sw.square(VECTORS[:, None] - weight).sum(-1), 1),
        lambda weight: weight.top_k(VECTORS, 10) if isinstance(weight, sw.Variable) else None,
        lambda weight: sw.argsort((weight * VECTORS[0]).sum(1)),
        lambda weight: sw.nn.softmax((weight * VECTORS[0]).sum(1)),
    ],
)
def test_a_ranking_of_rows_is_refused_only_for_a_table_by_key(rank):
    items = table()
    with pytest.raises(sw.GraphError, match=r"top_k\(queries, k\)"):
        rank(items.weight)
    rank(items.graph.variable("plain", items.weight.shape))
    rank(items(np.arange(items.capacity)))


@pytest.mark.parametrize("capacity", [200, 1024])
def test_a_file_whose_keys_are_not_in_their_buckets_is_refused(session, files, capacity):
    keys, rows = np.full(capacity, keyed.NO_KEY), np.zeros((capacity, 4), "float32")
    keys[:200], rows[:200] = KEYS, VECTORS
    save_file({"items": rows, "items/keys": keys.reshape(-1, 8)}, path := files / f"{capacity}.safetensors")
    with pytest.raises(sw.GraphError, match=r"not in their buckets.*insert"):
        look(session, table(capacity, init=sw.init.from_file(path)), KEYS)
    assert not session.variables()


@pytest.mark.parametrize(("capacity", "evict_idle"), [(8, None), (32, 0)])
def test_an_export_of_a_grown_table_loads_with_its_dead_copies(open_session, files, capacity, evict_idle):
    with open_session("old") as old, open_session("new") as new:
        trainer(old, items := table(capacity, evict_idle=evict_idle))(KEYS[:50])
        old.grow(items, 4)
        train = trainer(old, items := table(4 * capacity, evict_idle=evict_idle))
        for keys in (KEYS[50:], KEYS[50:], KEYS[50:] + 1):
            train(keys)
        assert bool(items.counts(old).evicted) == (evict_idle is not None)
        old.export(path := files / f"grown-{capacity}.safetensors")
        loaded = table(4 * capacity, init=sw.init.from_file(path))
        assert (look(new, loaded, [*KEYS, *KEYS + 1]) == look(old, items, [*KEYS, *KEYS + 1])).all()


def test_a_write_by_row_is_refused(session):
    items = table(200)
    with pytest.raises(sw.GraphError, match="insert"):
        session.write(items.weight, VECTORS)
    trainer(session, items)(np.arange(20))
    for name, values, rows in [("items", VECTORS[:20], range(20)), ("items/keys", KEYS.reshape(-1, 8), None)]:
        with pytest.raises(sw.GraphError, match="insert"):
            session.write(name, values, rows)
    session.write("items", 2)
    assert (look(session, items, np.arange(20)) == 2).all()
