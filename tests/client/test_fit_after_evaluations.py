"""An earlier program's evaluations may be lost without stopping `sw.fit`. Nothing else of it may."""

import contextlib
import shutil
import signal
import warnings

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import signals
from known_issues import expect_fixed, known_issue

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
        self.training_auc, ids = sw.metrics.StreamingAUC(g, "training_auc"), self.data.batch()["id"]
        updates = [self.seen.scatter_add(ids, 1), self.training_auc.update(ids % 2, ids / 120)]
        self.step = session.compile(updates=updates)
        self.score = self.seen[self.held_out.batch()["id"]].sum()

    def train(self):
        sw.fit(self.step, self.data)

    def evaluate(self):
        self.session.compile(self.seen.sum()).run()
        self.held_out.restart(self.session)
        self.session.compile(self.score).submit().result()

    def measure(self):
        auc, ids = sw.metrics.StreamingAUC(self.seen.graph, "auc"), self.held_out.batch()["id"]
        self.session.compile(updates=auc.reset()).run()
        self.held_out.restart(self.session)
        self.session.compile(updates=auc.update(ids % 2, ids / 120)).run()

    def measure_training(self):
        self.session.compile(updates=self.training_auc.reset()).run()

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


@pytest.mark.parametrize("last", ["evaluate", "measure"])
def test_a_night_goes_on_after_the_cluster_was_stopped_with_an_evaluation_unsaved(root, tmp_path, last):
    for day in ("monday", "tuesday"):
        with sw.local(1, 1, data=tmp_path, read_roots=root) as cluster, cluster.session(run="run") as session:
            night = Night(session, root / day)
            night.train()
            getattr(night, last)()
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


@pytest.mark.parametrize(
    "last", ["evaluate", "measure_training", "write", "restart", "count", "peek", "drop"]
)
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


def test_a_drop_that_followed_an_earlier_programs_evaluation_is_saved_first(cluster, root):
    with cluster.session("secured", run="run") as session:
        night = Night(session, root / "monday")
        night.train()
        night.drop()
    with cluster.session("secured", run="run") as session, cluster.session("secured") as operator:
        night, losses = Night(session, root / "monday"), []

        def roll_back_once(*_):
            losses[:] = losses or [operator.restore(operator.checkpoints()[-1])]

        sw.fit(session.compile(updates=night.seen.add(1)), 2, name="more", on_result=roll_back_once)
        assert not losses[0].undone_drops and session.read("seen").tolist() == [3] * 40 + [2] * 80


@known_issue("fit_trusts_disks_that_were_put_back_to_an_evaluation")
def test_it_raises_if_the_masters_disks_were_put_back_to_before_an_unsaved_write(root, tmp_path):
    data, disk = tmp_path / "data", tmp_path / "disk"
    with sw.local(1, 1, data=data, read_roots=root) as cluster, cluster.session(run="run") as session:
        night = Night(session, root / "monday")
        night.train()
        night.evaluate()
        signals.send(pid := cluster.nodes("master")[0].pid, signal.SIGSTOP)
        shutil.copytree(data / "master-0", disk)
        signals.send(pid, signal.SIGCONT)
        session.write("seen", 5)
    shutil.rmtree(data / "master-0")
    disk.rename(data / "master-0")
    with sw.local(1, 1, data=data, read_roots=root) as cluster, cluster.session(run="run") as session:
        night, report = Night(session, root / "tuesday"), None
        with warnings.catch_warnings(record=True) as told, contextlib.suppress(sw.StepsLost):
            warnings.simplefilter("always")
            report = sw.fit(night.step, night.data)
    assert report is None or any("perhaps later ones" in str(it.message) for it in told)
    expect_fixed(report is None, "fit trained on without the write")
