"""An open bug in which a step that only just fits needs more once standbys have become homes."""

import signal
from collections import Counter

import numpy as np
import signals
from known_issues import expect_fixed, known_issue
from troubles import error_of

import stepwise as sw


@known_issue("dense_step_that_only_just_fits_fails_after_a_failover")
def test_a_dense_step_that_only_just_fits_goes_on_when_a_machine_is_lost():
    g, feeds = sw.Graph(copies=2), {"x": np.ones((8, 1024), "float32"), "ids": np.arange(512)}
    x = g.input("x", (8, 1024))
    for layer in range(18):
        x = sw.tanh(x @ g.variable(f"layer{layer}", (1024, 1024), init=sw.init.normal(std=0.03)))
    found = g.variable("table", (512, 64), shards=6)[g.input("ids", (512,), "int64")]
    loss = sw.square(x - 1).mean() + sw.square(found - 1).mean()
    for _ in range(4):
        with sw.local(3, 1, machines=4, parameter_memory="128MiB", compute_memory="1GiB") as cluster:
            step = cluster.session().compile(loss, sw.optim.SGD(0.01).minimize(loss))
            if error_of(sw.fit, step, lambda _: feeds, steps=10, final_save=False):
                continue
            # The fullest task is to become the home of as many layers as it can.
            pairs = Counter((it.homes[0], it.standbys[0][0]) for it in step.session.variables())
            [(fullest, _)] = Counter(task for pair in pairs.elements() for task in pair).most_common(1)
            machine = max(cluster.nodes("parameter"), key=lambda it: pairs[it.name, fullest]).machine
            signals.send(next(it.pid for it in cluster.nodes("agent") if it.name == machine), signal.SIGKILL)
            error = error_of(sw.fit, step, lambda _: feeds, seconds=5, final_save=False)
        expect_fixed("task_memory" not in str(error), repr(error))
