"""Open bugs in which a model that fits its tasks is refused for want of room."""

import numpy as np
import pytest
from known_issues import expect_fixed, known_issue
from troubles import error_of

import stepwise as sw


@known_issue("delayed_table_cannot_be_forked_or_grown")
@pytest.mark.parametrize("call", ["fork", "grow"])
def test_a_table_that_was_trained_with_a_delay_can_be_forked_and_grown(call):
    g = sw.Graph()
    table, ids = g.variable("t", (1_000_000, 16), shards=2), g.input("ids", (None,), "int64")
    update = sw.optim.SGD(0.1).minimize(sw.square(table[ids] - 1).mean(), delay=2)
    with sw.local(2, 1, parameter_memory=110_000_000) as cluster:
        session = cluster.session("w")
        sw.fit(session.compile(updates=update), lambda _: {ids: np.arange(100)}, steps=4, keep="monday")
        if call == "fork":
            error = error_of(cluster.session, "trial", fork=("w", "monday"))
        else:
            error = error_of(session.grow, "t", 2)
    expect_fixed(not error, repr(error))
