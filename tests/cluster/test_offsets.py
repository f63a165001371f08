"""Features that share a table keep their rows, also as the columns of a fed matrix."""

import itertools

import numpy as np
import pytest

import stepwise as sw

pytestmark = pytest.mark.filterwarnings("error")
NUMBERS = itertools.count()


@pytest.fixture(scope="module")
def cluster(tmp_path_factory):
    with sw.local(2, 1, read_roots=tmp_path_factory.getbasetemp()) as cluster:
        yield cluster


def use(session, offsets, init=0, trains=True, name="ids", count=10, hashed=sw.hash, bag=()):
    table = (g := sw.Graph()).variable("table", 3000, init=init)
    ids = hashed(g.input(name, (None, len(offsets), *bag), "int64")) % np.array(count)
    rows = table[ids + np.reshape(offsets, (-1, *(1 for _ in bag))) if any(offsets) else ids]
    step = session.compile(rows, sw.optim.SGD().minimize(rows.sum()) if trains else ())
    step.run({name: np.ones((1, len(offsets), *bag), int)})


def refused():
    return pytest.raises(sw.GraphError, match="its rows are for")


@pytest.mark.parametrize("trains", [True, False])
@pytest.mark.parametrize("options", [{}, {"hashed": abs}, {"bag": (2,)}])
@pytest.mark.parametrize(
    ("before", "after"),
    [
        ([0, 10], [10, 0]),
        ([0, 10], [0, 20]),
        ([0, 10], [0, 0]),
        ([0, 0], [0, 10]),
        ([10], [20]),
        ([10], [20, 30]),
        ([0, 10, 20], [20, 0]),
        ([0, 10], [0, 20, 30]),
        ([*range(0, 3000, 10)], [*range(0, 2980, 10), 2990, 2980]),
    ],
)
def test_a_change_is_refused_until_the_record_is_dropped(before, after, options, trains):
    with sw.serial() as session:
        use(session, before, **options)
        with refused():
            use(session, after, trains=trains, **options)
        use(session, before, trains=trains, **options)
        session.drop("table/hashed")
        use(session, after, **options)


def test_columns_come_and_go_and_each_is_then_held_to_its_rows():
    with sw.serial() as session:
        for offsets in [0, 10, 20], [0, 20], [0, 10, 20, 30], [0, 10, 20], [0, 10, 40, 20, 30]:
            use(session, offsets)
        with refused():
            use(session, [0, 10, 20, 50])


@pytest.mark.parametrize(
    ("nights", "wrong"),
    [
        ([[0, 10, 20], [0, 20], [0, 20, 30]], [0, 20, 30, 10]),
        ([[0, 10], [0, 10, 20], [0, 20]], [0, 30]),
        ([[0, 10, 20], [0, 20], [0, 10, 20]], [0, 40, 20]),
        ([[0, 10], [0, 10, 20], [0, 20]], [0, 10]),
    ],
)
def test_each_night_is_held_to_the_last_and_to_the_order_of_all(nights, wrong):
    with sw.serial() as session:
        for offsets in nights:
            use(session, offsets)
        with refused():
            use(session, wrong)


def test_a_scorer_is_held_to_the_last_offsets_of_its_width():
    with sw.serial() as session:
        use(session, [0, 10, 20, 30]), use(session, [0, 20, 30])
        with refused():
            use(session, [0, 10, 20], trains=False)


def test_a_scorer_may_have_more_columns_of_one_feature():
    with sw.serial() as session:
        use(session, [0, 10, 10])
        use(session, [10] * 20, trains=False)


def test_scorers_take_some_columns_under_one_name_and_leave_no_record():
    with sw.serial() as session:
        use(session, [0, 10, 20, 30])
        before = session.variables()
        for name, offsets in itertools.product(["ids", "other"], [[0, 10], [20, 30], [10], [30]]):
            use(session, offsets, trains=False, name=name)
        assert session.variables() == before


@pytest.mark.parametrize("source", ["checkpoint", "file"])
def test_the_record_follows_warm_starts_through_a_night_that_only_scores(cluster, tmp_path, source):
    def start_from(session):
        if source == "checkpoint":
            return sw.init.from_checkpoint(session.workspace, checkpoint=session.save())
        session.export(path := tmp_path / session.workspace)
        return sw.init.from_file(path)

    monday, tuesday, wednesday = (cluster.session(f"night{next(NUMBERS)}") for _ in range(3))
    use(monday, [0, 10]), use(monday, [0, 10, 20])
    use(tuesday, [0], start_from(monday), trains=False)
    init = start_from(tuesday)
    for offsets in [10, 0], [0, 10, 30]:
        with refused():
            use(wednesday, offsets, init)
    use(wednesday, [0, 10], init)
    wednesday.drop("table/hashed")
    use(wednesday, [10, 0], init), use(wednesday, [10, 0, 30], init)


@pytest.mark.parametrize("hashed", [sw.hash, abs])
@pytest.mark.parametrize("changed", [[50, 69], [70, 50]])
def test_each_column_keeps_its_count(hashed, changed):
    with sw.serial() as session:
        use(session, [0, 100], count=[50, 70], hashed=hashed)
        with refused():
            use(session, [0, 100], count=changed, hashed=hashed)


@pytest.mark.parametrize("hashed", [sw.hash, abs])
def test_one_of_many_columns_with_counts_of_their_own_may_go(hashed):
    with sw.serial() as session:
        for first in 1, 2:
            use(session, range(100 * first, 2700, 100), count=range(first, 27), hashed=hashed)
        with refused():
            use(session, range(100, 2700, 100), count=[*range(1, 26), 99], hashed=hashed)


def test_a_table_is_held_to_its_own_one_of_several_remainders():
    def look_up(counts):
        ids = (g := sw.Graph()).input("ids", (None, 2), "int64") % np.array(counts)
        session.compile(g.variable("table", 500)[ids[:, 1]]).run({"ids": [[1, 2]]})

    with sw.serial() as session:
        look_up([500, 500]), look_up([7, 500])
        with refused():
            look_up([500, 499])
