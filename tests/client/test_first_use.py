"""Habits from other libraries, and slips, get an error that says what to do instead."""

import pytest

import stepwise as sw

MISTAKES = {
    "session.run(loss, {})": (TypeError, "session.compile"),
    "session.compile(sw.optim.SGD(0.1).minimize(loss))": (sw.GraphError, "updates="),
    "session.compile('loss')": (sw.GraphError, "'loss', which is not a tensor"),
    "session.read(loss)": (TypeError, "fetch it"),
    "session.restore(3)": (TypeError, "session.checkpoints"),
    "sw.fit(loss, 10)": (TypeError, "session.compile"),
    "sw.optim.Adam([w])": (TypeError, "learning rate"),
    "sw.connect(session, 'workspace')": (sw.InvalidRequest, "host:port"),
    "sw.connect('localhost', 'workspace')": (sw.InvalidRequest, "host:port"),
    "loss.backward()": (sw.GraphError, "minimize"),
    "loss.item()": (sw.GraphError, "fetch it"),
    "loss.numpy()": (sw.GraphError, "fetch it"),
    "float(loss)": (sw.GraphError, "fetch it"),
}


@pytest.mark.parametrize("mistake", MISTAKES)
def test_a_mistake_is_explained(mistake):
    error, advice = MISTAKES[mistake]
    w = sw.Graph().variable("w", (3,), init=1)
    with sw.serial() as session, pytest.raises(error, match=advice):
        eval(mistake, {"sw": sw, "session": session, "w": w, "loss": (w * w).sum()})
