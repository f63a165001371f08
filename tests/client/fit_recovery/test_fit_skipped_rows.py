"""A skipped batch takes its own rows of a dataset, through other sessions' skips and a lost log."""

import numpy as np
import pytest
from fit_programs import ROWS, once, wipe_log, write

import stepwise as sw

pytestmark = pytest.mark.filterwarnings(
    "ignore:fit skipped", "ignore:the run has already made", "ignore:a rollback also undid"
)


def summing(session, folder, is_fed=False):
    """A step that adds its rows to `total` by gradient descent, each times a feed if it `is_fed`."""
    g = sw.Graph()
    data = sw.data.parquet(g, "data", folder, {"x": "float32"}, 10)
    loss = -(data.batch()["x"] * g.variable("total", ()) * (g.input("weight", ()) if is_fed else 1)).sum()
    return session.compile(loss, sw.optim.SGD(1).minimize(loss)), data


def test_a_bad_feed_is_skipped_with_its_own_rows(session, folder):
    step, _ = summing(session, write(folder, x=np.repeat(np.arange(20, dtype="float32"), 10)), is_fed=True)
    asked = []

    def feeds(index):
        asked.append(index)
        assert len(asked) < 1000, "it is going round in circles"
        return {"weight": np.nan if index == 3 else index}

    assert sw.fit(step, feeds, steps=20, skip_nonfinite=True).skipped_batches == [3]
    assert session.read("total") == 10 * sum(index * index for index in range(20) if index != 3)


@pytest.mark.parametrize("in_flight", [1, 2])
def test_a_paused_program_accepts_the_skip_that_its_successor_made(cluster, folder, in_flight):
    write(folder, x=np.where(np.arange(ROWS) == 55, np.nan, 1).astype("float32"))

    def program(**options):
        with cluster.session(folder.name, run="night") as session:
            report = sw.fit(*summing(session, folder), in_flight, skip_nonfinite=True, **options)
            return report.steps, report.skipped_batches, session.read("total")

    assert program(on_result=once(2, lambda: program(steps=10))) == program() == (19, [5], 190)


@pytest.mark.parametrize("in_flight", [1, 4])
def test_it_reports_a_skip_whose_mark_was_lost_with_the_log(root, folder, monkeypatch, in_flight):
    write(folder, x=np.where(np.arange(ROWS) == 55, np.nan, 1).astype("float32"))
    with sw.local(1, 1, machines=2, read_roots=root) as cluster, cluster.session(run="night") as session:
        submit, saves = session._submit, [session.save]

        def save_before_the_mark(handle, key, *rest):
            if key.endswith("/skipped") and saves:
                saves.pop()()
            return submit(handle, key, *rest)

        monkeypatch.setattr(session, "_submit", save_before_the_mark)
        wipe = once(8, lambda: wipe_log(cluster))
        report = sw.fit(*summing(session, folder), in_flight, None, on_result=wipe, skip_nonfinite=True)
        assert report.losses and not saves
        assert (report.steps, report.skipped_batches, session.read("total")) == (19, [5], 190)
