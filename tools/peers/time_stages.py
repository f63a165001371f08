"""Times a call of a user's own code beyond the function's own time, as one link more in a chain of them.

Usage: python tools/peers/time_stages.py
"""

from __future__ import annotations

import statistics
import time

import numpy as np

import stepwise as sw

SHORT, LONG, STEPS = 1, 21, 200


def link_seconds(session: sw.Session, elements: int, pause: float) -> list[float]:
    """Each link adds its own time to the first element, so that this can be taken out."""

    def link(x: np.ndarray) -> np.ndarray:
        began = time.perf_counter()
        while time.perf_counter() - began < pause:
            pass
        x[0] += time.perf_counter() - began
        return x

    def chain(length: int) -> sw.CompiledStep:
        graph = sw.Graph()
        with graph.place(task="compute-0"):
            x = sw.zeros(elements) + graph.input("zero", ())
            for _ in range(length):
                x = sw.op(link, x, like=x)
            return session.compile(x[0])

    def overhead(step: sw.CompiledStep) -> float:
        began, own = time.perf_counter(), step.run({"zero": 0}).value
        return time.perf_counter() - began - float(own)

    short, long = chain(SHORT), chain(LONG)
    return [(overhead(long) - overhead(short)) / (LONG - SHORT) for _ in range(STEPS)]


def main() -> None:
    with sw.local(1, 1) as cluster, cluster.session() as session:
        for elements, pause in (16, 0), (16, 1e-3), (1 << 14, 0), (1 << 20, 0):
            seconds = link_seconds(session, elements, pause)
            median, slow = (statistics.quantiles(seconds, n=10)[at] * 1e6 for at in (4, 8))
            print(
                f"{4 * elements} bytes each way, {pause * 1e3:g} ms of work: {median:.0f} µs, 90% {slow:.0f}"
            )


if __name__ == "__main__":
    main()
