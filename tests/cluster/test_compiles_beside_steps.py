"""A compile's checks of its tables do not wait for the session's running steps."""

from concurrent.futures import ThreadPoolExecutor

import pytest

import stepwise as sw


def test_a_lookup_is_compiled_and_checked_beside_an_endless_step():
    with ThreadPoolExecutor(1) as pool, sw.local(1, 2) as cluster, cluster.session("w") as session:
        g = sw.Graph()
        ids, count = g.input("ids", (None,), "int64"), g.input("count", (), "int64")
        session.compile(sw.nn.KeyedEmbedding(sw.Graph(), "keyed", 16, 2)([1]))
        endless = session.compile(sw.while_loop(lambda it: it < count, lambda it: it + 1, 0))
        running = endless.submit({count: 2**60})
        try:
            pool.submit(session.compile, g.variable("plain", (16, 2))[ids]).result(60)
            with pytest.raises(sw.GraphError, match="has it as a table by key"):
                pool.submit(session.compile, g.variable("keyed", (16, 2))[ids]).result(60)
            assert not running.done()
        finally:
            running.cancel()
