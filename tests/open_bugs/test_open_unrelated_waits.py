"""Open bugs in which a call waits for work that it does not need."""

import time
from concurrent.futures import wait

import numpy as np
from known_issues import expect_fixed, known_issue
from troubles import FOR_EVER, adder, counting_step, error_of, in_background

import stepwise as sw
from harness import inject


@known_issue("compile_of_a_lookup_waits_for_its_sessions_steps")
def test_a_lookup_is_compiled_while_its_session_runs_a_long_step():
    with sw.local(1, 2) as cluster, cluster.session("w") as session:
        running = counting_step(session).submit(FOR_EVER)
        compiling = in_background(session.compile, sw.Graph().variable("table", (5, 8))[[0]])
        has_returned = bool(wait([compiling], 20).done)
        assert running.cancel() and compiling.result()
    expect_fixed(has_returned, "it returned only once the step was cancelled")


@known_issue("first_value_fails_late_beside_a_running_step")
def test_a_first_value_fails_in_time_on_a_silent_store_while_its_session_runs_a_step(tmp_path):
    values = np.ones((50_000, 8), "float32")
    total = sw.sum(sw.Graph().variable("new", values.shape, init=values))
    with sw.local(1, 2, store=tmp_path / "store") as cluster, cluster.session("w") as session:
        long = counting_step(session)
        adder(session).run()
        running = long.submit(FOR_EVER)
        heal, began = inject.hang_store(tmp_path / "store"), time.monotonic()
        error = error_of(session.compile, total)
        took = time.monotonic() - began
        heal()
        assert running.cancel() and isinstance(error, sw.Unavailable | sw.OutcomeUnknown)
    expect_fixed(took < 30, f"it failed after {took:.1f} s")
