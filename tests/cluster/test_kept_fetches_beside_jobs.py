"""The fetches that are kept for retries, beside many jobs."""

import contextlib
import time

import stepwise as sw


def test_the_last_sixteen_small_results_can_be_asked_for_again_beside_forty_jobs():
    with sw.local(1, 1) as cluster:
        v = sw.Graph().variable("v", (7500,), "int64", shards=1)
        own, *others = (cluster.session(f"w{n}").compile({"v": v + 0}, updates=v.add(1)) for n in range(41))
        for step in (own, *others):
            for index in range(16):
                step.run(key=f"batch-{index}")
        time.sleep(1)  # They are trimmed at a tick.
        result = None
        with contextlib.suppress(sw.ResultExpired):
            result = own.run(key="batch-0")
        assert result is not None, "the retry raised ResultExpired"
