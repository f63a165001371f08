"""A step gives nearly all its turns only to earlier steps that it has to wait for."""

import time

import stepwise as sw


def test_a_step_that_only_reads_keeps_its_share_beside_an_earlier_run_of_its_plan():
    """With a third of the turns it ends far ahead, and with a sixteenth far behind."""

    def compiled():
        g = sw.Graph()
        n, w = g.input("n", (), "int64"), g.variable("w", (64, 64), init=0.01)
        _, x = sw.while_loop(
            lambda it: it[0] < n, lambda it: (it[0] + 1, sw.tanh(it[1] @ it[1])), (n * 0, w * 2)
        )
        return cluster.session("w").compile(x.sum())

    with sw.local(1, 1) as cluster:
        long, short = compiled(), compiled()
        running = long.submit({"n": 600_000})
        time.sleep(0.2)
        short.run({"n": 100_000})
        assert not running.done()
        running.cancel()
