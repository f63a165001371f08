"""Every hash on the way from a column to a table's rows is held as it was, and no right change is refused."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import stepwise as sw

pytestmark = pytest.mark.filterwarnings("error")


@pytest.fixture(scope="module")
def path(tmp_path_factory):
    path = tmp_path_factory.mktemp("clicks") / "1.parquet"
    pq.write_table(pa.table({it: [f"{it}{n}" for n in range(40)] for it in "ab"}), path)
    return path


def look_up(session, path, name, rows, buckets, ids, init=None):
    g, columns = sw.Graph(init=init), {"a": sw.data.hashed(buckets), "b": sw.data.hashed(100)}
    batch = sw.data.parquet(g, name, path, columns, 40).batch()
    table = g.variable("table", (rows,), init=sw.init.normal())
    return session.compile(table[ids(batch["a"], batch["b"])]).run().value.tolist()


def cross(count):
    return lambda a, b: sw.hash(a * 100 + b) % count


def floats(*columns):
    return sw.stack([it.astype("float32") for it in columns], axis=1)


CHANGES = {
    "remainder": [(2**31, lambda a, _: a % 1000), (2**31, lambda a, _: a % 997)],
    "count": [(2**31, lambda a, _: a % 1000), (2**31 - 1, lambda a, _: a % 1000)],
    "a remainder is added": [(1000, lambda a, _: a), (2**20, lambda a, _: a % 1000)],
    "cross": [(100, cross(1000)), (200, cross(1000))],
    "mask": [(9, lambda a, _, n=n: sw.hash(a) & n) for n in (511, 255)],
    "mask of a column": [(2**31, lambda a, _, n=n: n & a) for n in (511, 255)],
    "remainder of a column that fits": [(1000, lambda a, _, n=n: a % n) for n in (500, 499)],
    "offset": [(100, lambda a, _, n=n: a + n) for n in (100, 200)],
    "an offset is added": [(9, lambda a, _: sw.hash(a) % 999), (9, lambda a, _: 1 + sw.hash(a) % 999)],
    "offsets trade places": [
        (100, lambda a, b: sw.concatenate([a, b + 100])),
        (100, lambda a, b: sw.concatenate([a + 100, b])),
    ],
    "a vector of offsets": [
        (100, lambda a, b, n=n: sw.stack([a, b], 1) + np.array(n)) for n in ([0, 100], [100, 0])
    ],
    "a stack is hashed": [
        (9, lambda a, b, n=n: sw.hash(sw.stack([a, b][::n], 1)) % 100 + np.array([0, 100])) for n in (1, -1)
    ],
    "a stack has several counts": [
        (9, lambda a, b, n=n: sw.hash(sw.stack([a, b], 1)) % np.array([50, 70]) + np.array([0, n]))
        for n in (50, 60)
    ],
    "computed offsets": [
        (100, lambda a, b, n=n: sw.stack([a, b][::n], 1) + sw.arange(2) * 100) for n in (1, -1)
    ],
    "padding is kept": [(2**20, lambda a, _, n=n: sw.where(a > 0, a % n, a)) for n in (1000, 999)],
    "flattened floats": [(n, lambda a, b: floats(a, b).ravel()[::2].astype("int64")) for n in (1000, 999)],
    "whole floats": [(n, lambda a, b: floats(a, b).astype("int64")) for n in (1000, 999)],
    "remainder of floats": [
        (2**20, lambda a, b, n=n: (floats(a, b)[:, 0] % n).astype("int64")) for n in (1000, 999)
    ],
    "a first remainder": [(9, lambda a, _, n=n: sw.hash(a) % n % 1000) for n in (4001, 4003)],
}


@pytest.mark.parametrize("is_warm", [False, True])
@pytest.mark.parametrize("name", CHANGES)
def test_a_change_of_any_is_refused(path, name, is_warm):
    with sw.serial("monday") as monday, sw.serial("tuesday") as tuesday:
        first, second = CHANGES[name]
        before = look_up(monday, path, "one", 1000, *first)
        monday.save()
        session, init = (tuesday, sw.init.warm("monday")) if is_warm else (monday, None)
        with pytest.raises(sw.GraphError, match="its rows are for"):
            look_up(session, path, "two", 1000, *second, init)
        assert look_up(session, path, "three", 1000, *first, init) == before
        session.drop("table/hashed")
        assert look_up(session, path, "four", 1000, *second, init) != before


@pytest.mark.parametrize("is_warm", [False, True])
@pytest.mark.parametrize(
    ("reserve", "buckets", "ids"),
    [
        (0, 100, cross),
        (1, 2**31, lambda count: lambda a, _: 1 + a % count),
        (0, 100, lambda count: lambda a, _: sw.hash(a) & count - 1),
        (0, 2**31, lambda count: lambda a, _: a & count - 1),
    ],
)
def test_a_table_grows_behind_an_earlier_hash(path, reserve, buckets, ids, is_warm):
    with sw.serial("monday") as monday, sw.serial("tuesday") as tuesday:
        before = look_up(monday, path, "one", reserve + 1024, buckets, ids(1024))
        monday.save() if is_warm else monday.grow("table", 2)
        init = sw.init.warm("monday", moved={"table": "repeat"}) if is_warm else None
        assert (
            look_up(tuesday if is_warm else monday, path, "two", reserve + 2048, buckets, ids(2048), init)
            == before
        )


def test_a_cross_of_the_last_release_gets_its_record(path):
    with sw.serial() as session:
        before = look_up(session, path, "one", 1000, 100, cross(1000))
        session._drop("table/hashed/earlier")
        assert look_up(session, path, "two", 1000, 100, cross(1000)) == before


def test_a_variable_that_is_only_named_after_a_dataset_starts_warm(path):
    def declare(init):
        sw.data.parquet(g := sw.Graph(init=init), "clicks", path, {"a": sw.data.hashed(9)}, 40)
        return g.variable("clicks/mean", (), trainable=False)

    with sw.serial("monday") as monday, sw.serial("tuesday") as tuesday:
        monday.write(declare(None), 90)
        monday.save()
        assert tuesday.read(declare(sw.init.warm("monday"))) == 90


@pytest.mark.parametrize("dtype", ["int64", "float32"])
@pytest.mark.parametrize(
    "pick",
    [
        lambda x: x[:, 1],
        lambda x: x[:, -2:-1][:, 0],
        lambda x: x[:, 1:][:, [0]].ravel(),
        lambda x: x.T[1],
        lambda x: sw.where(x < 0, 0, x * 1)[:, 1],
        lambda x: x.reshape(-1, 3, 1)[:, 1, 0],
        lambda x: x[:9][:, 1],
        lambda x: x[:, ::-1][:, 1::2].ravel(),
        lambda x: x[:, [1, 0, 2, 1]][:, [0, 3]].ravel(),
    ],
)
def test_a_table_is_held_to_its_own_column_of_a_matrix(path, dtype, pick):
    def ids(a, b):
        return sw.replicate(lambda x: pick(x).astype("int64"), 2)(sw.stack([b, a, b], axis=1).astype(dtype))

    with sw.serial() as session:
        before = look_up(session, path, "one", 1000, 1000, ids)
        with pytest.raises(sw.GraphError, match="its rows are for"):
            look_up(session, path, "two", 1000, 999, ids)
        session.grow("table", 2)
        assert look_up(session, path, "three", 2000, 2000, ids) == before


def test_a_record_that_lacks_what_came_through_floats_still_holds(path):
    def both(a, b):
        return sw.concatenate([b, a.astype("float32").astype("int64")])

    with sw.serial() as session:
        # The last release saw only this column.
        look_up(session, path, "one", 1000, 1000, lambda _, b: b)
        look_up(session, path, "two", 1000, 1000, both)
        with pytest.raises(sw.GraphError, match="its rows are for"):
            look_up(session, path, "three", 1000, 999, both)


@pytest.mark.parametrize(
    "one_hot", [sw.one_hot, lambda ids, count: (ids[..., None] == sw.arange(count)).astype("float32")]
)
def test_a_change_is_refused_behind_one_hot(one_hot):
    def multiply(session, count):
        ids = sw.hash((g := sw.Graph()).input("ids", (None, 2), "int64")) % count
        session.compile(one_hot(ids, 16).sum(1) @ g.variable("table", (16, 2))).run({"ids": [[1, 2]]})

    with sw.serial() as session:
        multiply(session, 16), multiply(session, 16)
        with pytest.raises(sw.GraphError, match="its rows are for"):
            multiply(session, 15)


def test_a_feature_may_join_a_table_at_an_offset_of_its_own(path):
    with sw.serial() as session:
        before = look_up(session, path, "one", 1000, 100, lambda a, _: a + 7)
        after = look_up(session, path, "two", 1000, 100, lambda a, b: sw.stack([a + 3, b + 500]) + 4)
        assert after[0] == before


def feed(session, rows, ids, init=None):
    table = (g := sw.Graph(init=init)).variable("table", (rows,), init=sw.init.normal())
    fed = sw.data.hash_ids([f"a{n}" for n in range(40)], 50)
    return session.compile(table[ids(g.input("ids", (None,), "int64"))]).run({"ids": fed}).value.tolist()


@pytest.mark.parametrize(
    "ids",
    [
        lambda ids, rows: ids[(sw.arange(sw.size(ids, 0)) + 1) % (rows // 2)],
        lambda ids, rows: sw.stack([ids, (ids + sw.random.integers(sw.shape(ids), 1, rows, seed=1)) % rows]),
    ],
    ids=["in a batch", "among the rows"],
)
def test_a_remainder_that_picks_negatives_is_no_hash(ids):
    with sw.serial("monday") as monday, sw.serial("tuesday") as tuesday:
        feed(monday, 50, lambda it: ids(it, 50))
        monday.save()
        feed(tuesday, 60, lambda it: ids(it, 60), sw.init.warm("monday", moved={"table": "append"}))


def test_nor_is_a_guard_on_ids_that_are_fed_as_the_column_hashes_them(path):
    with sw.serial() as session:
        before = look_up(session, path, "one", 50, 50, lambda a, _: a % 50)
        assert sorted(feed(session, 50, lambda it: it % 50)) == sorted(before)
        with pytest.raises(sw.GraphError, match="its rows are for"):
            feed(session, 50, lambda it: it % 49)


def test_a_pattern_of_moves_may_match_a_scalar():
    with sw.serial("monday") as monday, sw.serial("tuesday") as tuesday:
        monday.write(sw.Graph().variable("temperature", ()), 2)
        monday.save()
        assert (
            tuesday.read(sw.Graph(init=sw.init.warm("monday", moved={"*": 0})).variable("temperature", ()))
            == 2
        )


def test_a_mask_beside_a_column_grows_with_it_and_is_held_to_its_count(path):
    def ids(count):
        return lambda a, b: sw.stack([a, sw.hash(b) & count - 1])

    with sw.serial() as session:
        before = look_up(session, path, "one", 256, 256, ids(256))
        session.grow("table", 2)
        assert look_up(session, path, "two", 512, 512, ids(512)) == before
        with pytest.raises(sw.GraphError, match="its rows are for"):
            look_up(session, path, "three", 512, 512, ids(128))


@pytest.mark.parametrize(
    "programs",
    [
        [{"ids": range(26)}, {"ids": [0, 1, *range(3, 26)]}, {"ids": range(27)}],
        [{"user": [0], "item": [1]}, {"ids": [0]}, {"ids": [1]}],
    ],
    ids=["fields come and go", "scorers name their inputs alike"],
)
def test_a_name_that_tells_no_feature_is_held_to_no_offset(programs):
    with sw.serial() as session:
        for inputs in programs:
            table = (g := sw.Graph()).variable("table", 270)
            ids = [
                sw.hash(g.input(name, len(it), "int64")) % 10 + 10 * np.array(it)
                for name, it in inputs.items()
            ]
            assert session.compile([table[it] for it in ids]).run(
                {name: list(it) for name, it in inputs.items()}
            )


def test_a_remainder_of_one_column_is_a_hash_beside_another_columns_plain_ids():
    def ids(count):
        return lambda it: sw.stack([it[0], it[1] % count])

    with sw.serial() as session:
        feed(session, 50, ids(50))
        with pytest.raises(sw.GraphError, match="its rows are for"):
            feed(session, 50, ids(49))
