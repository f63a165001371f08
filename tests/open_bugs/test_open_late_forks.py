"""An open bug in how a fork ends when the masters go silent in its middle."""

import contextlib
import time

from known_issues import expect_fixed, known_issue
from troubles import adder, error_of, frozen

import stepwise as sw


@known_issue("fork_fails_after_50_seconds_and_says_nothing_changed")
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
    expect_fixed(is_true and seconds <= 30, f"after {seconds:.0f} s: {error!r}")
