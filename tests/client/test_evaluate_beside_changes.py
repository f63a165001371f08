"""An evaluation makes no variable, and sees each example once on one set of weights, or raises."""

import numpy as np
import pytest
from waiting import eventually

import stepwise as sw
from stepwise._evaluate import replay
from stepwise.metrics import LogLoss

pytestmark = pytest.mark.filterwarnings("error::UserWarning", "error::RuntimeWarning")


def scoring(session):
    g = sw.Graph()
    weight = g.variable("weight", (1,), init=[-1.0])
    session.write(weight, 1.0)
    return session.compile({"logits": g.input("x", (None,)) * weight, "labels": g.input("labels", (None,))})


def loss_at(weight):
    return pytest.approx(LogLoss()({"logits": weight * np.arange(10.0), "labels": np.ones(10)}))


class Stream:
    """It only reads on, into one buffer, and calls `change` half way."""

    def __init__(self, change):
        self.indices, self.change, self.x = iter(range(10)), change, np.zeros(1)

    def __iter__(self):
        for index in self.indices:
            self.x[0] = index
            if index == 5:
                self.change()
            yield {"x": self.x, "labels": [1.0]}


class SizedStream(Stream):
    def __len__(self):
        return 10


@pytest.mark.parametrize("kind", [Stream, SizedStream])
def test_a_stream_is_seen_whole_though_the_evaluation_starts_again(session, kind, monkeypatch):
    score, train = scoring(session), lambda: session.write("weight", 2.0)
    report = sw.evaluate(score, kind(train), [LogLoss()], in_flight=1)
    assert report.checkpoint and report.examples == 10 and report["log_loss"] == loss_at(2)
    monkeypatch.setattr(replay, "REPLAYED_BYTES", 0)
    with pytest.raises(sw.InvalidRequest, match="cannot be had again"):
        sw.evaluate(score, kind(train), [LogLoss()], in_flight=1)


def test_a_variable_may_have_begun_as_an_array_or_at_random(session):
    g = sw.Graph()
    logits = g.variable("given", (2,), init=[-9.0, 9.0]) + g.variable(
        "drawn", (2,), init=sw.init.normal(std=0.1)
    )
    assert (
        sw.evaluate(session.compile({"logits": logits, "labels": g.constant([0, 1])}), [{}], [LogLoss()])[
            "log_loss"
        ]
        < 0.01
    )


def test_a_variable_that_is_dropped_stays_gone(session):
    score = scoring(session)
    saved = session.save()
    for _ in "during", "before":
        with pytest.raises(sw.InvalidRequest, match=r"\['weight'\], which the workspace no longer has"):
            sw.evaluate(score, Stream(lambda: session.drop("weight")), [LogLoss()], in_flight=1)
    assert sw.evaluate(score, Stream(int), [LogLoss()], checkpoint=saved)["log_loss"] == loss_at(1)
    assert not session.variables()


def test_one_that_is_made_again_is_not_mixed_with_the_old_one(session):
    def replace():
        session.drop("weight")
        session.read(sw.Graph().variable("weight", (1,), init=-1.0))

    report = sw.evaluate(scoring(session), Stream(replace), [LogLoss()], in_flight=1)
    assert report.checkpoint and report["log_loss"] == loss_at(-1)


def test_a_checkpoint_from_before_a_reshard_can_be_evaluated(session):
    def scoring_in(shards):
        g = sw.Graph()
        ids = g.input("ids", (None,), "int64")
        table = g.variable("table", 10, init=sw.init.normal(), shards=shards)
        return session.compile({"logits": table[ids], "labels": ids % 2})

    batches = [{"ids": [1, 2, 8]}]
    before = sw.evaluate(scoring_in(1), batches, [LogLoss()])
    session.save(keep="monday")
    session.reshard("table", 2)
    session.write("table", 0.0)
    assert sw.evaluate(scoring_in(2), batches, [LogLoss()], checkpoint="monday") == before


def test_ctrl_c_while_its_fork_is_opened_leaves_no_workspace(monkeypatch):
    with sw.local(1, 1) as cluster, cluster.session("ranker") as session:
        step, open_other = scoring(session), session._open_other

        def interrupted(name):
            monkeypatch.undo()
            open_other(name).close()
            raise KeyboardInterrupt

        monkeypatch.setattr(session, "_open_other", interrupted)
        with pytest.raises(KeyboardInterrupt):
            sw.evaluate(step, [{"x": [1.0], "labels": [1.0]}], [LogLoss()], checkpoint=session.save())
        eventually(lambda: [it["name"] for it in session.status()["workspaces"]] == ["ranker"])


@pytest.mark.parametrize("examples", [30_000, 80_000, 90_000])
def test_rounding_takes_no_area_past_one(examples):
    scores = np.arange(float(examples))
    assert 1 - 1e-9 < sw.metrics.AUC()({"logits": scores, "labels": scores >= examples / 2}) <= 1
