"""A step that only waits for its turn, and fails for one change of leader."""

import concurrent.futures
import os
import signal
import time

from known_issues import expect_fixed, known_issue

import stepwise as sw


def build():
    g = sw.Graph()
    w, spin = g.variable("w", (3_000_000,)), g.input("spin", (), "int64")
    (count,) = sw.while_loop(lambda it: it[0] < spin, lambda it: (it[0] + 1,), (0,))
    return count, w.assign(w * 0.5 + count.astype("float32"))


@known_issue("one_change_of_leader_fails_a_step_that_waits_its_turn")
def test_a_step_that_waits_for_its_turn_outlasts_one_change_of_leader():
    with sw.local(1, 1, masters=3, parameter_memory="64MiB") as cluster:
        first = cluster.session("w").compile(*build())
        first.run({"spin": 0})
        assert "all that memory allows" in str(first.explain())
        leader, sessions = cluster.leader().pid, [cluster.session("w") for _ in range(8)]
        opened = time.monotonic()
        steps = [session.compile(*build()) for session in sessions]
        futures = [step.submit({"spin": 2**60}) for step in steps]
        # A connection counts as short work only if it is lost within 12 s.
        time.sleep(max(0, opened + 10.5 - time.monotonic()))
        os.kill(leader, signal.SIGKILL)
        ended, _ = concurrent.futures.wait(futures, 22, concurrent.futures.FIRST_COMPLETED)
        errors = [future.exception() for future in ended]
        for future in futures:
            future.cancel()
        assert all(isinstance(error, sw.OutcomeUnknown | sw.Unavailable) for error in errors)
        expect_fixed(not errors, f"steps that were only waiting got {errors}")
