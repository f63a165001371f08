"""A call of several stages has one patience, and no later stage's error denies an earlier one's change."""

import contextlib
import time

import pytest
from troubles import adder, error_of, frozen

import stepwise as sw


def test_a_fork_that_loses_its_leader_ends_in_time_and_does_not_deny_its_work(monkeypatch):
    await_loads, frozen_at = sw.RemoteSession._await_loads, []

    def freeze_and_await_loads(*arguments):
        freeze.enter_context(frozen([cluster.leader()]))
        frozen_at.append(time.monotonic())
        return await_loads(*arguments)

    with sw.local(1, 1) as cluster, contextlib.ExitStack() as freeze:
        source = cluster.session("prod")
        adder(source).run()
        source.save(keep="night")
        monkeypatch.setattr(sw.RemoteSession, "_await_loads", freeze_and_await_loads)
        error = error_of(cluster.session, "trial", fork=("prod", "night"))
        seconds = time.monotonic() - frozen_at[0]
    is_true = error is None or isinstance(error, sw.OutcomeUnknown)
    assert is_true and seconds <= 30, f"after {seconds:.0f} s: {error!r}"


@pytest.mark.parametrize(("committed", "kind"), [(0, sw.Unavailable), (1, sw.OutcomeUnknown)])
def test_a_call_that_has_committed_a_step_does_not_say_that_it_changed_nothing(monkeypatch, committed, kind):
    session, w = sw.serial(), sw.Graph().variable("w", (3,), init=1.0)
    step = session.compile(updates=sw.optim.SGD(0.1).minimize(sw.sum(w * w), delay=2))
    for _ in range(5):
        step.run()
    runs = [session._run] * committed

    def run(*arguments):
        if not runs:
            raise sw.Unavailable("a shard is out of reach")
        return runs.pop()(*arguments)

    monkeypatch.setattr(session, "_run", run)
    assert type(error_of(session.apply_pending, step)) is kind
