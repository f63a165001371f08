"""An earlier program's evaluations may be lost without stopping `sw.fit`. Nothing else of it may."""

import contextlib
import shutil

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

import stepwise as sw

pytestmark = pytest.mark.filterwarnings("ignore:a rollback also undid")


@pytest.fixture(scope="module")
def root(tmp_path_factory):
    root = tmp_path_factory.mktemp("allowed")
    for number, name in enumerate(["monday", "tuesday", "held_out"]):
        (root / name).mkdir()
        pq.write_table(pa.table({"id": np.arange(40) + 40 * number}), root / name / "part.parquet")
    return root


@pytest.fixture(scope="module")
def cluster(root):
    with sw.local(1, 1, read_roots=root) as cluster:
        yield cluster


class Night:
    def __init__(self, session, folder):
        g, self.session = sw.Graph(), session
        self.data = sw.data.parquet(g, "data", folder, {"id": "int64"}, 10)
        self.held_out = sw.data.parquet(g, "held_out", folder.with_name("held_out"), {"id": "int64"}, 20)
        self.seen = g.variable("seen", (120,), "int64")
        self.step = session.compile(updates=self.seen.scatter_add(self.data.batch()["id"], 1))
        self.score = self.seen[self.held_out.batch()["id"]].sum()

    def train(self):
        sw.fit(self.step, self.data)

    def evaluate(self):
        self.session.compile(self.seen.sum()).run()
        self.held_out.restart(self.session)
        self.session.compile(self.score).submit().result()

    def write(self):
        self.session.write(self.seen, 5)
        self.evaluate()

    def restart(self):
        self.held_out.restart(self.session)

    def count(self):
        self.session.compile(self.score, self.seen.add(1)).run()

    def peek(self):
        self.data.restart(self.session)
        self.session.compile(self.data.batch()).run()

    def drop(self):
        self.session.read(sw.Graph().variable("spare", ()))
        self.session.save()
        self.evaluate()
        self.session.drop("spare")


def test_a_night_goes_on_after_the_cluster_was_stopped_with_the_last_ones_evaluation_unsaved(root, tmp_path):
    for day in ("monday", "tuesday"):
        with sw.local(1, 1, data=tmp_path, read_roots=root) as cluster, cluster.session(run="run") as session:
            night = Night(session, root / day)
            night.train()
            night.evaluate()
            seen, losses = session.read("seen"), session.losses()
    assert seen.tolist() == [1] * 80 + [0] * 40 and losses[-1].keys


@pytest.mark.parametrize("keeps_log", [True, False])
def test_it_raises_if_the_cluster_was_stopped_with_a_write_unsaved_too(root, tmp_path, keeps_log):
    with sw.local(1, 1, data=tmp_path, read_roots=root) as cluster, cluster.session(run="run") as session:
        night = Night(session, root / "monday")
        night.train()
        night.evaluate()
        # The manifest that this waits for lists the evaluation, and not the write.
        session.read(sw.Graph().variable("spare", ()))
        session.write("seen", 5)
    if not keeps_log:
        shutil.rmtree(tmp_path / "master-0")
    with sw.local(1, 1, data=tmp_path, read_roots=root) as cluster, cluster.session(run="run") as session:
        night = Night(session, root / "tuesday")
        with pytest.raises(sw.StepsLost, match="before this loop"):
            night.train()


@pytest.mark.parametrize("last", ["evaluate", "write", "restart", "count", "peek", "drop"])
def test_only_the_loss_of_an_evaluation_is_accepted(cluster, root, last):
    with cluster.session(last, run="run") as session, cluster.session(last) as operator:
        night = Night(session, root / "monday")
        night.train()
        getattr(night, last)()
        operator.restore(operator.checkpoints()[-1])
    with cluster.session(last, run="run") as session:
        night = Night(session, root / "tuesday")
        with contextlib.nullcontext() if last == "evaluate" else pytest.raises(sw.StepsLost, match="before"):
            night.train()
