"""`sw.evaluate`: exact metrics, on weights that hold still, changing nothing."""

import itertools
import os
import signal
import threading
import warnings

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from tensorboard.backend.event_processing.event_accumulator import EventAccumulator
from test_fit_callbacks import lose_the_log, lose_the_shard
from waiting import eventually

import stepwise as sw
from stepwise.metrics import AUC, Calibration, LogLoss, NormalizedEntropy


def examples(count=600, seed=0):
    random = np.random.default_rng(seed)
    logits = random.integers(-20, 20, count).astype("float32") / 8
    return {
        "logits": logits,
        "labels": (random.logistic(size=count) < logits).astype("float32"),
        "weight": random.exponential(size=count),
        "country": random.integers(-1, 3, count),
    }


def by_definition(logits, labels, weight):
    p, positive = 1 / (1 + np.exp(-logits.astype("float64"))), labels == 1
    gaps, pairs = logits[positive][:, None] - logits[~positive], np.outer(weight[positive], weight[~positive])
    loss = np.average(-np.log(np.where(positive, p, 1 - p)), weights=weight)
    rate = np.average(labels, weights=weight)
    entropy = -rate * np.log(rate) - (1 - rate) * np.log(1 - rate)
    return [
        np.average((np.sign(gaps) + 1) / 2, weights=pairs),
        loss,
        loss / entropy,
        p @ weight / (labels @ weight),
    ]


@pytest.mark.parametrize("kind", ["logits", "probabilities"])
def test_metrics_follow_their_definitions_with_weights_and_by_group(kind):
    it, metrics = examples(), (AUC, LogLoss, NormalizedEntropy, Calibration)
    given = {name: x for name, x in it.items() if name != "logits"}
    given[kind] = it["logits"] if kind == "logits" else 1 / (1 + np.exp(-it["logits"].astype("float64")))
    plain = by_definition(it["logits"], it["labels"], np.ones(600))
    assert [metric()(given) for metric in metrics] == pytest.approx(plain, rel=1e-12)
    grouped = [metric(weights="weight", by="country")(given) for metric in metrics]
    for country in range(-1, 3):
        expected = by_definition(
            *(it[name][it["country"] == country] for name in ("logits", "labels", "weight"))
        )
        assert [values[country] for values in grouped] == pytest.approx(expected, rel=1e-12)


def test_a_group_with_one_kind_of_label_has_no_auc_and_is_left_out_of_the_mean():
    given = {
        "logits": [1, 2, 3, 4, 5, 6, 7, 8],
        "labels": [1, 1, 0, 1, 1, 0, 0, 0],
        "user": [0, 0, 1, 1, 2, 2, 2, 3],
    }
    np.testing.assert_equal(AUC(by="user")(given), {0: np.nan, 1: 1, 2: 0, 3: np.nan})
    assert AUC(by="user", average=True)(given) == 2 / 5


@pytest.mark.parametrize(
    ("change", "cause"),
    [
        ({"probabilities": [0.5, 3]}, "probabilities from 0 to 1, and example 1 has 3"),
        ({"probabilities": [np.nan, 1]}, "example 0 has nan"),
        ({"labels": [-1, 1]}, "labels from 0 to 1"),
        ({"labels": [0.5, 1]}, "labels of 0 or 1"),
        ({"labels": [0, 1, 1]}, "one element of each fetch"),
        ({"w": [1, -1]}, "weights of 0 or more"),
        ({"g": [0.5, 1]}, "groups by integers"),
    ],
)
def test_bad_values_are_named(change, cause):
    with pytest.raises(ValueError, match=cause):
        AUC(weights="w", by="g")(
            {"labels": [0, 1], "probabilities": [0, 1], "w": [1, 1], "g": [0, 0]} | change
        )


class Model:
    """Its predictions are the examples' own logits plus a bias, to which each step of training adds."""

    def __init__(self, session, folder, **options):
        self.examples, g = examples(), sw.Graph()
        pq.write_table(pa.table(self.examples), folder / "held_out.parquet")
        columns = {"logits": "float32", "labels": "float32", "country": "int64"}
        self.data = sw.data.parquet(g, "held_out", folder / "held_out.parquet", columns, 64, **options)
        self.bias = g.variable("bias", (2,), "float32", shards=2)
        batch = sw.replicate(self.data.batch, 2)()
        self.score = session.compile(batch | {"logits": batch["logits"] + self.bias.sum()})
        self.train = session.compile(updates=self.bias.add(1 / 64))

    def expected(self, steps):
        return LogLoss()(self.examples | {"logits": self.examples["logits"] + np.float32(steps / 32)})


@pytest.fixture(params=["serial", "cluster"])
def session(request, tmp_path):
    if request.param == "serial":
        with sw.serial() as session:
            yield session
    else:
        with sw.local(2, 2, read_roots=tmp_path) as cluster, cluster.session("ranker") as session:
            yield session


def test_a_dataset_is_read_once_from_its_start_and_stays_where_it_was(session, tmp_path):
    model = Model(session, tmp_path, seed=1, epochs=3)
    model.score.run()
    for _ in range(2):
        report = sw.evaluate(model.score, model.data, [LogLoss(), AUC(by="country")])
        assert (report.examples, report.checkpoint) == (600, None)
        assert report["log_loss"] == pytest.approx(model.expected(0))
        assert report["auc_by_country"] == pytest.approx(AUC(by="country")(model.examples))
    assert session.read(model.data.position) == 1


def test_a_named_checkpoint_is_evaluated_in_a_fork_and_must_have_every_variable(session, tmp_path):
    session.compile(sw.Graph().variable("other", (), "int64")).run()
    session.save(keep="before")
    model = Model(session, tmp_path)
    model.train.run()
    monday = session.save(keep="monday")
    model.train.run()
    report = sw.evaluate(model.score, model.data, [LogLoss()], checkpoint="monday")
    assert report.checkpoint == monday.id and report["log_loss"] == pytest.approx(model.expected(1))
    with pytest.raises(sw.CheckpointError, match=r"lacks \['bias'\]"):
        sw.evaluate(model.score, model.data, [LogLoss()], checkpoint="before")


def test_weights_that_change_meanwhile_are_evaluated_as_of_one_save(session):
    g = sw.Graph()
    bias, it = g.variable("bias", (), "float32"), examples()
    score = session.compile(
        {"logits": g.input("logits", (None,)) + bias, "labels": g.input("labels", (None,))}
    )
    train = session.compile(updates=bias.add(1))

    class Batches:
        def __iter__(self):
            for part in np.array_split(np.arange(600), 6):
                train.run()
                yield {name: it[name][part] for name in ("logits", "labels")}

    report = sw.evaluate(score, Batches(), [LogLoss()], in_flight=1)
    assert report.checkpoint == session.checkpoints()[-1].id
    assert report["log_loss"] == pytest.approx(LogLoss()(it | {"logits": it["logits"] + 2}))
    with pytest.raises(sw.InvalidRequest, match="checkpoint="):
        sw.evaluate(score, iter(Batches()), [LogLoss()], in_flight=1)


def test_it_runs_beside_another_threads_loop_and_leaves_no_workspace_behind(tmp_path):
    with sw.local(2, 2, read_roots=tmp_path) as cluster, cluster.session("ranker") as session:
        model, stop = Model(session, tmp_path), threading.Event()
        loop = threading.Thread(target=sw.fit, args=(model.train, lambda _: None if stop.is_set() else {}))
        loop.start()
        try:
            eventually(lambda: session.read(model.bias).any())
            report = eventually(
                lambda: (
                    (it := sw.evaluate(model.score, model.data, [LogLoss()], in_flight=1)).checkpoint and it
                )
            )
        finally:
            stop.set()
            loop.join()
        with cluster.session("then", fork=("ranker", report.checkpoint)) as then:
            assert report["log_loss"] == pytest.approx(model.expected(then.read("bias").sum() * 32))
        assert {it["name"] for it in session.status()["workspaces"]} == {"ranker", "then"}


def test_every_example_counts_once_though_the_leader_dies():
    with sw.local(1, 2, masters=3) as cluster, cluster.session() as session:
        g, it = sw.Graph(), examples()
        score = session.compile({name: g.input(name, (None,)) + 0 for name in ("logits", "labels")})
        calls = itertools.count()

        class Batches:
            def __iter__(self):
                for part in np.array_split(np.arange(600), 60):
                    if next(calls) == 30:
                        os.kill(cluster.leader().pid, signal.SIGKILL)
                    yield {name: it[name][part] for name in ("logits", "labels")}

        report = sw.evaluate(score, Batches(), [AUC()])
        assert report.examples == 600 and report["auc"] == AUC()(it)


def test_the_evaluations_of_two_nights_make_one_curve(tmp_path):
    with sw.serial() as session:
        model = Model(session, tmp_path)
        for _ in range(2):
            sw.fit(model.train, 5, logdir=tmp_path / "logs")
            sw.evaluate(model.score, model.data, [LogLoss(), AUC(by="country")], logdir=tmp_path / "logs")
    points = EventAccumulator(str(tmp_path / "logs")).Reload().Scalars("evaluation/log_loss")
    assert [point.step for point in points] == [4, 9]
    assert [point.value for point in points] == pytest.approx([model.expected(5), model.expected(10)])


def test_mistakes_are_refused_before_any_step(tmp_path):
    with sw.serial() as session:
        model = Model(session, tmp_path)
        training = session.compile(model.score._fetch, model.bias.add(1))
        with pytest.raises(sw.GraphError, match=r"would change \['bias'\]"):
            sw.evaluate(training, model.data, [AUC()])
        with pytest.raises(sw.GraphError, match="held_out/position"):
            sw.evaluate(model.score, [{}], [AUC()])
        with pytest.raises(ValueError, match=r"fetch \['user'\]"):
            sw.evaluate(model.score, model.data, [AUC(by="user")])
        with pytest.raises(ValueError, match="same name"):
            sw.evaluate(model.score, model.data, [AUC(), AUC(weights="country")])
        assert not session.history()


class Fed:
    """Like `Model`, with six batches of feeds. Each of the `actions` comes once, before that batch."""

    def __init__(self, session, actions=None):
        g, self.examples, self.actions = sw.Graph(), examples(), actions or {}
        bias = g.variable("bias", (), "float32")
        fetch = {"logits": g.input("logits", (None,)) + bias, "labels": g.input("labels", (None,))}
        self.score, self.train = session.compile(fetch), session.compile(updates=bias.add(1 / 32))

    def __iter__(self):
        for index, part in enumerate(np.array_split(np.arange(600), 6)):
            self.actions.pop(index, int)()
            yield {name: self.examples[name][part] for name in ("logits", "labels")}

    expected = Model.expected


def workspaces(session):
    return {it["name"] for it in session.status()["workspaces"]}


def test_a_rollback_between_two_of_its_steps_mixes_no_weights(session):
    model = Fed(session)
    model.score.run(next(iter(model)))
    before = session.save()
    model.train.run()
    model.actions[3] = lambda: session.restore(before)
    report = sw.evaluate(model.score, model, [LogLoss()], in_flight=1)
    assert report["log_loss"] == pytest.approx(model.expected(0))


def test_other_reads_meanwhile_cost_no_fork(session):
    model = Fed(session)
    look = session.compile(sw.Graph().variable("bias", (), "float32"))
    model.actions = {2: look.run, 3: look.run, 5: look.run}
    report = sw.evaluate(model.score, iter(model), [LogLoss()], in_flight=1)
    assert report.checkpoint is None and report["log_loss"] == pytest.approx(model.expected(0))


@pytest.mark.parametrize("fault", [lose_the_shard, lose_the_log])
def test_a_fork_outlasts_its_own_rollback(fault):
    with sw.local(1, 1, machines=2) as cluster, cluster.session("ranker") as session:
        model = Fed(session, {3: lambda: fault(cluster)})
        model.train.run()
        report = sw.evaluate(model.score, model, [LogLoss()], checkpoint=session.save(), in_flight=2)
        assert report.examples == 600 and report["log_loss"] == pytest.approx(model.expected(1))
        assert workspaces(session) == {"ranker"}


def test_a_guest_evaluates_in_a_fork_of_her_own_which_goes_even_if_it_has_no_room():
    with sw.local(1, 1, tls=True) as cluster, cluster.session("ranker", user="ada") as ada:
        Fed(ada).train.run()
        ada.read(sw.Graph().variable("large", (1 << 20,)), [0])
        ada.share("grace")
        with cluster.session("ranker", user="grace", owner="ada") as grace:
            model = Fed(grace)
            model.actions[2] = model.train.run
            report = sw.evaluate(model.score, model, [LogLoss()], in_flight=1)
            assert report.checkpoint and report["log_loss"] == pytest.approx(model.expected(2))
            cluster.allow(user="grace", memory=1 << 20)
            with pytest.raises(sw.PlacementError, match="grace"):
                sw.evaluate(model.score, model, [LogLoss()], checkpoint=report.checkpoint)
            assert workspaces(grace) == {"ranker"}


def test_a_loop_that_evaluates_in_its_callback_outlasts_a_rollback_in_the_middle_of_that():
    with sw.local(1, 1, machines=2) as cluster, cluster.session("ranker") as session:
        model, losses = Fed(session, {3: lambda: (lose_the_shard(cluster), eventually(session.losses))}), {}

        def on_result(index, _):
            if index % 4 == 3:
                losses[index] = sw.evaluate(model.score, model, [LogLoss()], in_flight=2)["log_loss"]

        with warnings.catch_warnings(action="error", category=RuntimeWarning):
            assert sw.fit(model.train, 8, 1, on_result=on_result).losses
        assert losses == pytest.approx({3: model.expected(4), 7: model.expected(8)})


def test_it_runs_beside_a_loop_that_saves_at_every_step():
    with sw.local(1, 1) as cluster, cluster.session("ranker") as session, cluster.session("ranker") as other:
        model, stop = Fed(session), threading.Event()
        arguments = Fed(other).train, lambda _: None if stop.is_set() else {}, 16, 1
        (loop := threading.Thread(target=sw.fit, args=arguments)).start()
        try:
            eventually(lambda: len(session.checkpoints()) > 1)
            reports = [sw.evaluate(model.score, model, [AUC()], in_flight=1) for _ in range(8)]
        finally:
            stop.set()
            loop.join()
        assert any(it.checkpoint for it in reports)
        assert [it["auc"] for it in reports] == pytest.approx([AUC()(model.examples)] * 8)


def test_a_table_by_key_admits_no_key_of_an_evaluation(session):
    g = sw.Graph()
    items = sw.nn.KeyedEmbedding(g, "items", 64, width=1, shards=2, admit_after=1)
    logits, labels = items(g.input("keys", (None,), "int64"))[:, 0], g.input("labels", (None,))
    train = session.compile(updates=sw.optim.SGD(1.0).minimize(((logits - labels) ** 2).mean()))
    score = session.compile({"logits": logits, "labels": labels})
    for _ in range(20):
        train.run({"keys": [2**62, -7], "labels": [1, -1]})
    held_out = [{"keys": [2**62, -7, 5], "labels": [1, 0, 1]}]
    for checkpoint in (None, session.save()):
        assert sw.evaluate(score, held_out, [AUC()], checkpoint=checkpoint)["auc"] == 1
    assert items.counts(session).admitted == 2
