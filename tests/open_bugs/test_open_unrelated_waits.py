"""Open bugs in which a call waits for work that it does not need."""

import time

import numpy as np
from known_issues import expect_fixed, known_issue
from troubles import FOR_EVER, adder, counting_step, error_of

import stepwise as sw
from harness import inject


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
