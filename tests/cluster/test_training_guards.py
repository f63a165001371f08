"""Training never goes wrong, or does nothing, in silence: new files, NaNs, and steps that update nothing."""

import contextlib
import os
import re
import signal

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import stepwise as sw

pytestmark = pytest.mark.filterwarnings("ignore:fit skipped")


@pytest.fixture(scope="module")
def root(tmp_path_factory):
    return tmp_path_factory.mktemp("allowed")


@pytest.fixture(scope="module")
def cluster(root):
    with sw.local(2, 2, machines=2, read_roots=root) as cluster:
        yield cluster


@pytest.fixture
def folder(root, request):
    (root / request.node.name).mkdir()
    return root / request.node.name


@pytest.fixture(params=["serial", "cluster"])
def session(request, cluster):
    with sw.serial() if request.param == "serial" else cluster.session(request.node.name) as opened:
        yield opened


def write(folder, values):
    folder.mkdir(exist_ok=True)
    pq.write_table(pa.table({"x": np.asarray(values, "float32")}), folder / "part.parquet")
    return folder


def summing(session, folder):
    """A dataset, and a step that adds its values to `total` by gradient descent."""
    g = sw.Graph()
    data = sw.data.parquet(g, "data", folder, {"x": "float32"}, 10)
    loss = -(data.batch()["x"] * g.variable("total", ())).sum()
    return session.compile(loss, sw.optim.SGD(1).minimize(loss)), data


@pytest.mark.parametrize("run", ["own", "shared"])
@pytest.mark.parametrize("place", ["new folder", "same folder"])
def test_each_night_trains_on_its_own_files(cluster, folder, run, place):
    # The second night is longer, the third shorter, and the fourth has the very footer of the third.
    nights = [
        np.arange(100),
        np.arange(150) + 1,
        [0, 1] * 15 + [0] * 8 + [1, 0],
        [0, 1] * 15 + [1] * 8 + [0, 1],
    ]
    for night, values in enumerate(nights):
        files = write(folder / (str(night) if place == "new folder" else "today"), values)
        with cluster.session(folder.name, run=f"night-{night}" if run == "own" else "nightly") as session:
            report = sw.fit(*summing(session, files))
            assert (report.resumed_from, report.steps) == (0, len(values) // 10)
            assert session.read("total") == sum(map(np.sum, nights[: night + 1]))


def test_a_program_of_several_nights_resumes_without_repeating_any(cluster, folder):
    days = [write(folder / str(day), np.arange(100) + day) for day in range(3)]
    for reached in (2, 3):
        with cluster.session(folder.name, run="week") as session:
            assert [sw.fit(*summing(session, day)).steps for day in days[:reached]] == [10] * reached
            assert session.read("total") == sum(4950 + 100 * day for day in range(reached))


def test_new_files_after_an_unfinished_night_are_announced_and_the_old_job_stops(session, folder):
    old_step, old = summing(session, write(folder / "old", np.ones(100)))
    sw.fit(old_step, old, steps=3)
    with pytest.warns(RuntimeWarning, match="left at batch 3 of 10"):
        assert sw.fit(*summing(session, write(folder / "new", np.full(50, 2)))).steps == 5
    assert session.read("total") == 130
    with pytest.raises(sw.StepFailed, match="not those that its position was counted in"):
        old_step.run()


def test_a_rollback_to_before_the_new_night_begins_it_again(cluster, folder):
    with cluster.session(folder.name) as session, cluster.session(folder.name) as operator:
        restores = [sw.fit(*summing(session, write(folder / "old", np.ones(100)))).checkpoint]
        step, data = summing(session, write(folder / "new", np.full(500, 2)))
        report = sw.fit(step, data, on_result=lambda *_: restores and operator.restore(restores.pop()))
        assert report.lost_steps > 0 and report.steps == 50 and session.read("total") == 1100


def test_a_step_that_updates_nothing_is_refused(session, folder):
    g = sw.Graph()
    data = sw.data.parquet(g, "data", write(folder, np.ones(100)), {"x": "float32"}, 10)
    w = g.variable("w", ())
    for step, batches in [(session.compile(w * 2), 5), (session.compile(data.batch()["x"] * w), data)]:
        with pytest.raises(sw.GraphError, match="updates no variable"):
            sw.fit(step, batches)
    assert session.history() == []
    with pytest.raises(sw.InvalidRequest, match="no batches"):
        sw.fit(session.compile(updates=w.add(1)), iter([]))


def towers(optimizer, **options):
    """A sharded table and a dense weight. The feeds reach the loss, or one gradient, without the others."""
    g = sw.Graph()
    table, w = g.variable("table", (8, 2), init=1, shards=2), g.variable("w", (), init=1)
    ids = g.input("ids", (4,), "int64")
    floor, scale, shift = (g.input(name, ()) for name in ("floor", "scale", "shift"))
    losses = sw.replicate(lambda ids: sw.sqrt(table[ids] - floor).sum(axis=1) + w * scale, 2)(ids)
    loss = losses.mean() + shift
    return g, loss, optimizer.minimize(loss, **options)


GOOD = {"ids": [0, 1, 6, 7], "floor": 0, "scale": 1, "shift": 0}


@pytest.mark.parametrize("options", [{}, {"clip_norm": 1e30}])
@pytest.mark.parametrize("name", ["SGD", "Adagrad", "RowAdagrad", "Adam", "AdamW"])
def test_a_step_that_is_not_finite_names_the_variable_and_changes_nothing(session, name, options):
    g, _, update = towers(getattr(sw.optim, name)(0.0), **options)
    step = session.compile(updates=update)
    # Enough steps for the small operations to have been fused.
    for _ in range(8):
        step.run(GOOD)
    before = {key: session.read(key).tobytes() for key in g.variables}
    cases = {"the gradient of 'table'": {"floor": 1}, "the loss that trains 'table', 'w'": {"shift": np.inf}}
    if name != "SGD" and not options:
        cases["the gradient of 'w' .* overflows"] = {"scale": 1e30}
    for message, feeds in cases.items():
        with pytest.raises(sw.StepFailed, match=message):
            step.run(GOOD | feeds)
    assert {key: session.read(key).tobytes() for key in g.variables} == before


def test_a_users_own_optimizer_and_a_fed_rate_are_checked_too(session):
    class Sign(sw.optim.Optimizer):
        def update(self, variable, rows, gradient):
            return [rows.add(variable, sw.sign(gradient))]

    with pytest.raises(sw.StepFailed, match="the gradient of 'table'"):
        session.compile(updates=towers(Sign(1))[2]).run(GOOD | {"floor": 1})
    g = sw.Graph()
    step = session.compile(updates=sw.optim.Adam(g.input("rate", ())).minimize(g.variable("v", ()) * 2))
    with pytest.raises(sw.StepFailed, match="the learning rate"):
        step.run({"rate": np.nan})


def test_the_checks_can_be_turned_off_and_do_not_apply_where_the_update_does_not(session):
    session.compile(updates=towers(sw.optim.SGD(1), check_finite=False)[2]).run(GOOD | {"floor": 1})
    assert np.isinf(session.read("table", [0])).all()
    g = sw.Graph()
    loss = g.variable("v", (), init=1) * g.input("x", ())
    with sw.when(sw.isfinite(loss)):
        step = session.compile(updates=sw.optim.SGD(1).minimize(loss))
    for x in [1] * 8 + [np.nan, 1]:
        step.run({"x": x})
    assert session.read("v") == -8


def test_the_checks_of_a_table_run_on_its_shards_and_add_no_transfer(cluster):
    def plan(check_finite):
        _, loss, update = towers(sw.optim.Adagrad(0.1), check_finite=check_finite)
        with cluster.session("transfers") as session:
            placement, transfers = session.compile(loss, update).explain().split("Transfers:")
        on_each_shard = re.search(r"2 shards on .* each with (\d+) operation", placement)[1]
        return int(on_each_shard), [
            line for line in transfers.splitlines() if re.search("'table|finite", line)
        ]

    (checked, transfers), (unchecked, without) = plan(True), plan(False)
    # One check is of the total, and one is of the change.
    assert checked == unchecked + 2 and transfers == without != []


def source(kind, session, folder, values):
    """A step and its batches, which come from files or from feeds."""
    if kind == "files":
        return summing(session, write(folder, values) if not any(folder.iterdir()) else folder)
    g = sw.Graph()
    loss = -(g.input("x", (10,)) * g.variable("total", ())).sum()
    batches = ({"x": x} for x in np.reshape(values, (-1, 10)))
    return session.compile(loss, sw.optim.SGD(1).minimize(loss)), batches


def ones_with_nans(batches, bad):
    values = np.ones((batches, 10), "float32")
    values[bad, 3] = np.nan
    return values.ravel()


@pytest.mark.parametrize("kind", ["files", "feeds"])
def test_fit_names_a_bad_batch_and_can_be_told_to_skip_it(session, folder, kind):
    values = ones_with_nans(40, [5, 6, 20, 39])
    with pytest.raises(sw.StepFailed, match=r"batch 5: .*'total'.*skip_nonfinite") as failure:
        sw.fit(*source(kind, session, folder, values))
    assert failure.value.batch == 5
    with pytest.warns(RuntimeWarning, match="skipped 4 of 40"):
        report = sw.fit(*source(kind, session, folder, values), skip_nonfinite=True)
    assert (report.steps, report.skipped, report.skipped_batches) == (36, 4, [5, 6, 20, 39])
    assert session.read("total") == 360


@pytest.mark.parametrize("kind", ["files", "feeds"])
def test_skips_survive_a_crash_and_a_lost_shard(folder, kind):
    bad = [3, 30, 31, 70, 95, 140]
    values = ones_with_nans(150, bad)
    with sw.local(1, 1, machines=2, read_roots=folder) as cluster:
        faults = {
            50: lambda: 1 / 0,
            100: lambda: os.kill(cluster.nodes("parameter")[0].pid, signal.SIGKILL),
        }
        options = {"skip_nonfinite": True, "on_result": lambda index, _: faults.pop(index, int)()}
        for _ in range(2):
            with contextlib.suppress(ZeroDivisionError), cluster.session(run="night") as session:
                report = sw.fit(*source(kind, session, folder, values), save_every=60, **options)
                total = session.read("total")
        assert not faults and report.resumed_from > 50 and report.lost_steps > 0
        assert (report.steps, report.skipped_batches, total) == (144, bad, 1440)


def test_skipping_stops_when_every_batch_is_bad(folder):
    with sw.serial() as session, pytest.raises(sw.StepFailed, match=r"batch 100: .*diverged"):
        sw.fit(*source("feeds", session, folder, np.full(2000, np.nan)), skip_nonfinite=True)
