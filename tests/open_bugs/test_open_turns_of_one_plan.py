"""A step that gives way to an earlier one for which it does not have to wait."""

import time

from known_issues import expect_fixed, known_issue

import stepwise as sw


@known_issue("short_step_crawls_beside_another_sessions_run_of_its_plan")
def test_a_step_that_only_reads_keeps_its_share_beside_an_earlier_run_of_its_plan():
    def compiled():
        g = sw.Graph()
        n, w = g.input("n", (), "int64"), g.variable("w", (64, 64), init=0.01)
        _, x = sw.while_loop(
            lambda it: it[0] < n, lambda it: (it[0] + 1, sw.tanh(it[1] @ it[1])), (n * 0, w * 2)
        )
        return cluster.session("w").compile(x.sum())

    def least_seconds(runs):
        times = []
        for _ in range(runs):
            began = time.monotonic()
            short.run({"n": 5000})
            times.append(time.monotonic() - began)
        return min(times)

    with sw.local(1, 1) as cluster:
        long, short = compiled(), compiled()
        alone = least_seconds(30)
        running = long.submit({"n": 10**9})
        least_seconds(1)
        beside = least_seconds(3)
        assert not running.done()
        running.cancel()
        expect_fixed(beside < 7 * alone, f"{alone:.2f} s alone, and {beside:.2f} s beside the long step")
