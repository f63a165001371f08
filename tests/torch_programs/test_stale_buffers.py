"""Training does not pass over an old variable of a buffer that it takes for a constant."""

import functools

import numpy as np
import pytest

import stepwise as sw
from stepwise.torch._stale_buffers import HAS_CHANGED, refuse_stale


def train(session, value, init=None):
    g = sw.Graph(init=init)
    buffer, flag = (
        g.variable("mean", (), init=value),
        g.variable("mean" + HAS_CHANGED, (), "bool", trainable=False),
    )
    g._compile_checks.append(functools.partial(refuse_stale, lambda: {buffer: np.array(value)}))
    session.compile(flag, sw.optim.SGD().minimize(g.variable("w", ()) * value)).run()
    return buffer


def test_in_its_workspace():
    with sw.serial() as session:
        train(session, 1.0)
        session.read(train(session, 2.0)), train(session, 2.0)
        with pytest.raises(sw.GraphError, match=r"session.drop\('mean'\)"):
            train(session, 3.0)
        session.drop("mean"), train(session, 3.0)


def test_nor_in_the_source_of_its_warm_start():
    with sw.serial("monday") as monday, sw.serial("tuesday") as tuesday:
        monday.read(train(monday, 2.0)), monday.save()
        train(tuesday, 2.0, sw.init.warm("monday"))
        with pytest.raises(sw.GraphError, match="new="):
            train(tuesday, 3.0, sw.init.warm("monday"))
        assert tuesday.read(train(tuesday, 3.0, sw.init.warm("monday", new="mean"))) == 3
