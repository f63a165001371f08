"""Where a gradient's factors are smaller than it is, agents make and sum the terms, with the same bits."""

import numpy as np
import pytest

import stepwise as sw


@pytest.mark.parametrize("replicas", [2, 7, 13, 24])
def test_sums_made_by_agents_equal_the_serial_run(replicas):
    g = sw.Graph()
    w = g.variable("w", (256, 128), init=sw.init.uniform(-1, 1, seed=1))
    x = g.input("x", (3 * replicas + 1, 256), "float32")
    loss = sw.replicate(lambda x: sw.tanh(x @ w).sum(axis=1), replicas)(x).mean()
    [gradient] = sw.grad(loss, [w])
    feeds = {"x": np.random.default_rng(replicas).normal(0, 0.1, x.shape).astype("float32")}
    with sw.serial() as serial:
        expected = serial.compile(fetch=gradient).run(feeds).value
    with sw.local(1, 9, machines=4) as cluster, cluster.session() as session:
        step, trace = session.compile(fetch=gradient), session.trace(1)
        assert step.run(feeds).value.tobytes() == expected.tobytes()
        assert replicas < 4 or "make and sum terms" in trace.result().perfetto
