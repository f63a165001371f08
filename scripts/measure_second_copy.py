"""What a second copy costs the main job on a running cluster whose speed drifts.

    python scripts/measure_second_copy.py ADDRESSES --rounds 10

The job runs with one copy in one workspace and with two in another, in short turns and with no saves.
It prints one JSON object. Credentials come from STEPWISE_CREDENTIALS.
"""

from __future__ import annotations

import argparse
import contextlib
import json
import os
import time
from collections import deque

import stepwise as sw
from stepwise.bench import Options
from stepwise.bench.larkspur import Ranker

IN_FLIGHT = 16
STEPS_TO_FILL = 8
"""These begin each turn, and are not timed."""


def steps_per_minute(step: sw.CompiledStep, seconds: float) -> int:
    pending, times = deque(step.submit() for _ in range(IN_FLIGHT)), []
    while len(times) <= STEPS_TO_FILL or times[-1] - times[STEPS_TO_FILL - 1] < seconds:
        pending.popleft().result()
        times.append(time.monotonic())
        pending.append(step.submit())
    pending[-1].result()
    return round(60 * (len(times) - STEPS_TO_FILL) / (times[-1] - times[STEPS_TO_FILL - 1]))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("addresses")
    parser.add_argument("--shards", type=int, default=80)
    parser.add_argument("--towers", type=int, default=400)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--seconds", type=float, default=1.5, help="of each turn")
    flags = parser.parse_args()
    steps, rates = {}, {1: [], 2: []}
    with contextlib.ExitStack() as stack:
        for copies in rates:
            job = Ranker(Options(copies=copies), flags.shards).client(flags.towers)
            session = sw.connect(flags.addresses, f"copies-{copies}-{os.getpid()}")
            stack.callback(session.drop_workspace)
            steps[copies] = session.compile(job.fetch, job.updates)
            steps_per_minute(steps[copies], 1)
        for number in range(flags.rounds):
            for copies in sorted(rates, reverse=number % 2 == 1):
                rates[copies].append(steps_per_minute(steps[copies], flags.seconds))
    print(json.dumps({"steps_per_minute": rates, "cost": round(1 - sum(rates[2]) / sum(rates[1]), 3)}))


if __name__ == "__main__":
    main()
