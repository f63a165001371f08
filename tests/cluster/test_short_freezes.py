"""Freezes that are each too short to delay a ping still end a step."""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

import numpy as np
import signals

import stepwise as sw


def outcome_under_short_freezes(role: str) -> BaseException | None:
    """The error of an endless step, while one of its processes runs only for a moment in every 0.3 s."""
    with sw.local(1, 1, machines=1) as cluster:
        g = sw.Graph()
        n = g.input("n", (), "int64")
        with g.place(task="parameter-0"):
            spun = sw.while_loop(lambda i: i < n, lambda i: i + 1, np.int64(0))
            step = cluster.session("w").compile(updates=g.variable("v", (), "int64").add(spun))
        step.run({"n": 1})
        pid, future = cluster.nodes(role)[0].pid, step.submit({"n": 1 << 62})
        for _ in range(200):
            signals.send(pid, signal.SIGSTOP)
            time.sleep(0.3)
            signals.send(pid, signal.SIGCONT)
            time.sleep(0.004)
            if future.done():
                return future.exception()
        future.cancel()
        return None


def test_a_step_fails_on_an_agent_or_a_task_that_runs_only_between_very_short_freezes():
    with ThreadPoolExecutor() as pool:
        errors = list(pool.map(outcome_under_short_freezes, ["agent", "parameter"]))
    assert all(isinstance(error, sw.Unavailable | sw.OutcomeUnknown) for error in errors), errors
