"""Open bugs of a program that has a loop for each epoch, and is run again after its cluster has stopped."""

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from known_issues import expect_fixed, known_issue

import stepwise as sw

pytestmark = pytest.mark.filterwarnings("ignore::RuntimeWarning")


class Interrupted(Exception):
    pass


def three_passes(folder, restarts_first, stops_at=None):
    """How often each row has been trained on."""
    with (
        sw.local(1, 1, data=folder / "cluster", read_roots=folder) as cluster,
        cluster.session("prod", "night") as session,
    ):
        g = sw.Graph()
        times = g.variable("times", (100,))
        data = sw.data.parquet(g, "logs", folder / "1.parquet", {"id": "int64"}, 10)
        step = session.compile(updates=times.scatter_add(data.batch()["id"], 1.0))
        for epoch in range(3):

            def interrupt(index, _, epoch=epoch):
                if (epoch, index) == stops_at:
                    raise Interrupted

            if epoch or restarts_first:
                data.restart(session)
            sw.fit(step, data, save_every=1000, on_result=interrupt)
        return set(session.read(times).tolist())


@pytest.mark.parametrize(
    "restarts_first",
    [
        False,
        pytest.param(True, marks=known_issue("restart_raises_when_a_program_is_run_again_after_a_loss")),
    ],
)
def test_each_loop_carries_on_from_where_it_stopped(tmp_path, restarts_first):
    pq.write_table(pa.table({"id": np.arange(100)}), tmp_path / "1.parquet")
    with pytest.raises(Interrupted):
        three_passes(tmp_path, restarts_first, stops_at=(1, 3))
    try:
        assert three_passes(tmp_path, restarts_first) == {3}
    except sw.StepsLost as error:
        expect_fixed(False, f"the second run raised: {error}")
