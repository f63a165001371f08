"""Ctrl-C ends an evaluation though its leader is silent, and leaves no fork once that is back."""

import asyncio
import signal
import time

import pytest
from signals import send
from test_evaluate_beside_changes import scoring
from waiting import eventually

import stepwise as sw
from stepwise._evaluate import scoring as shared
from stepwise.metrics import LogLoss


@pytest.mark.parametrize("when", ["in place", "opening", "in a fork"])
def test_ctrl_c_waits_for_no_silent_leader(monkeypatch, when):
    with sw.local(1, 1) as cluster, cluster.session("ranker") as session:
        step, leader, open_other = scoring(session), cluster.leader().pid, session._open_other
        saved = None if when == "in place" else session.save()

        def opening(name):
            monkeypatch.setattr(session, "_open_other", open_other)
            open_other(name).close()
            send(leader, signal.SIGSTOP)
            raise KeyboardInterrupt

        def batches():
            send(leader, signal.SIGSTOP)
            yield {"x": [1.0], "labels": [1.0]}
            raise KeyboardInterrupt

        if when == "opening":
            monkeypatch.setattr(session, "_open_other", opening)
        monkeypatch.setattr(shared, "STEPS_SECONDS", 0.1)
        monkeypatch.setattr(shared, "DROP_SECONDS", 0.1)
        began = time.monotonic()
        try:
            with pytest.raises(KeyboardInterrupt):
                sw.evaluate(step, batches(), [LogLoss()], checkpoint=saved, patience=1)
        finally:
            send(leader, signal.SIGCONT)
        # A call that waits for the leader takes 25 s.
        assert time.monotonic() - began < 24
        eventually(lambda: [it["name"] for it in session.status()["workspaces"]] == ["ranker"])
        assert step.run({"x": [2.0], "labels": [1.0]})["logits"] == 2


@pytest.mark.parametrize("error", [asyncio.CancelledError, SystemExit, ValueError])
def test_whatever_ends_an_evaluation_leaves_no_fork(error):
    def batches():
        yield {"x": [1.0], "labels": [1.0]}
        raise error

    with sw.local(1, 1) as cluster, cluster.session("ranker") as session:
        with pytest.raises(error):
            sw.evaluate(scoring(session), batches(), [LogLoss()], checkpoint=session.save())
        eventually(lambda: [it["name"] for it in session.status()["workspaces"]] == ["ranker"])
