"""An earlier program's evaluations may be lost without stopping `sw.fit`. Nothing else of it may."""

import contextlib
import shutil
import signal

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
import signals

import stepwise as sw
from harness import inject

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


@pytest.mark.filterwarnings("ignore:.*dataset 'held_out'")
@pytest.mark.parametrize(("then", "rows"), [("restart", 40), ("acknowledge", 20), ("new_files", 40)])
def test_a_later_loop_does_not_begin_where_a_lost_evaluation_left_its_dataset(cluster, root, then, rows):
    with cluster.session(f"later-{then}", run="run") as session, cluster.session(f"later-{then}") as operator:
        night = Night(session, root / "monday")
        session.compile(night.score).run()
        night.train()
        night.evaluate()
        night.restart()
        operator.restore(operator.checkpoints()[-1])
    with cluster.session(f"later-{then}", run="run") as session:
        night = Night(session, root / "tuesday")
        night.train()
        g, folder = sw.Graph(), root / ("monday" if then == "new_files" else "held_out")
        data = sw.data.parquet(g, "held_out", folder, {"id": "int64"}, 20)
        step = session.compile(
            updates=g.variable("later", (120,), "int64").scatter_add(data.batch()["id"], 1)
        )
        for _ in range(0 if then == "new_files" else 2):
            with pytest.raises(sw.StepsLost, match="undid an evaluation") as raised:
                sw.fit(step, data)
        if then == "restart":
            data.restart(session)
        elif then == "acknowledge":
            session.acknowledge(raised.value)
        sw.fit(step, data)
        assert session.read("later").sum() == rows


@pytest.mark.parametrize("used", ["held_out", "auc"])
def test_evaluating_on_from_what_a_loss_left_does_not_clear_it_for_a_later_loop(cluster, root, used):
    with cluster.session(f"on-{used}", run="run") as session, cluster.session(f"on-{used}") as operator:
        night = Night(session, root / "monday")
        night.train()
        night.measure()
        operator.restore(operator.checkpoints()[-1])
    with cluster.session(f"on-{used}", run="run") as session:
        night = Night(session, root / "tuesday")
        night.train()
        g, ids = night.seen.graph, night.held_out.batch()["id"]
        auc = sw.metrics.StreamingAUC(g, "auc")
        session.compile(updates=auc.update(ids % 2, ids / 120)).run()
        step = session.compile(updates=night.seen.add(ids.sum() if used == "held_out" else auc.counts.sum()))
        with pytest.raises(sw.StepsLost, match=f"undid an evaluation.*{used}"):
            sw.fit(step, 1, name="later")
        if used == "held_out":
            night.restart()
        else:
            session.compile(auc.counts.sum(), auc.reset()).run()
        assert sw.fit(step, 1, name="later").steps == 1


@pytest.mark.parametrize(
    "change", ["update", "decay", "skipped_reset", "reset", "after_reset", "undone_reset", "decay_and_reset"]
)
@pytest.mark.parametrize("is_answered", [False, True])
def test_only_a_reset_clears_a_lost_metric_for_a_later_loop(cluster, root, change, is_answered):
    workspace = f"only-{change}-{is_answered}"
    with cluster.session(workspace, run="run") as session, cluster.session(workspace) as operator:
        night = Night(session, root / "monday")
        night.train()
        night.measure()
        operator.restore(operator.checkpoints()[-1])
    with cluster.session(workspace, run="run") as session:
        night = Night(session, root / "tuesday")
        night.train()
        auc = sw.metrics.StreamingAUC(night.seen.graph, "auc")
        with sw.when(night.seen.sum() < 0):
            skipped_reset = auc.reset()
        with night.seen.graph.after(auc.reset()):
            after_reset = auc.update(np.array([1]), np.array([0.5]))
            undone_reset = auc.counts.add(auc.counts // 2)
        updates = {
            "update": auc.update(np.array([1]), np.array([0.5])),
            "decay": auc.counts.assign(auc.counts // 2),
            "skipped_reset": skipped_reset,
            "reset": auc.reset(),
            "after_reset": after_reset,
            "undone_reset": undone_reset,
            "decay_and_reset": [auc.counts.assign(auc.counts // 2), auc.reset()],
        }
        changing = session.compile(updates=updates[change])
        if not is_answered:
            finisher = changing._finisher
            changing._finisher = lambda *call: finisher(*call) and (lambda committed: None)
        changing.run()
        step = session.compile(updates=night.seen.add(auc.counts.sum()))
        if change in ("reset", "after_reset", "decay_and_reset"):
            assert sw.fit(step, 1, name="later").steps == 1
        else:
            with pytest.raises(sw.StepsLost, match=r"undid an evaluation.*auc"):
                sw.fit(step, 1, name="later")


def fit_after_a_write_that_old_disks_lack(root, folder, has_store):
    """Whether the write was confirmed, and whether the next night raised."""
    data, disk, options = folder / "data", folder / "disk", {"store": folder / "store", "read_roots": root}
    with sw.local(1, 1, data=data, **options) as cluster, cluster.session(run="run") as session:
        night = Night(session, root / "monday")
        night.train()
        night.evaluate()
        heal = (lambda: None) if has_store else inject.unmount_store(folder / "store")
        signals.send(pid := cluster.nodes("master")[0].pid, signal.SIGSTOP)
        shutil.copytree(data / "master-0", disk)
        signals.send(pid, signal.SIGCONT)
        is_confirmed = False
        with contextlib.suppress(sw.OutcomeUnknown):
            is_confirmed = bool(session.write("seen", 5))
    heal()
    shutil.rmtree(data / "master-0")
    disk.rename(data / "master-0")
    with sw.local(1, 1, data=data, **options) as cluster, cluster.session(run="run") as session:
        try:
            Night(session, root / "tuesday").train()
        except sw.StepsLost:
            return is_confirmed, True
    return is_confirmed, False


def test_it_raises_if_the_masters_disks_were_put_back_to_before_an_unsaved_write(root, tmp_path):
    assert fit_after_a_write_that_old_disks_lack(root, tmp_path, has_store=True) == (True, True)


def test_such_a_write_is_not_confirmed_while_the_store_is_away(root, tmp_path):
    is_confirmed, _ = fit_after_a_write_that_old_disks_lack(root, tmp_path, has_store=False)
    assert not is_confirmed
