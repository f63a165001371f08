"""What each save costs `larkspur` while it trains: steps, processor time, the longest pause, and memory.

    python scripts/measure_checkpoints.py
    python scripts/measure_checkpoints.py --saves 7 --period 15 --store /dev/shm/parts

A box's speed drifts by more than checkpoints cost, so each save is compared with the calm stretches just
before and after it. It prints one JSON object for each.
"""

from __future__ import annotations

import argparse
import itertools
import json
import mmap
import threading
import time
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path
from typing import NamedTuple

import numpy as np
from measure_failover import processor_seconds

import stepwise as sw
from stepwise.bench import Options
from stepwise.bench.larkspur import larkspur
from stepwise.bench.site import Site, open_site

WARM_SECONDS = 4.0
CALM_SECONDS = 6.0
NIGHTLY_PERIOD = 30.0


class Stretch(NamedTuple):
    seconds: float
    steps: int
    worked: float
    longest_pause: float


class Watch:
    """Times stretches of a run, given the list to which the time of each result is added."""

    def __init__(self, site: Site, times: list[float]) -> None:
        self._site, self._times = site, times
        self._holders = [node.pid for node in site.cluster.nodes("parameter")]
        self._mark = self._sample()

    def _sample(self) -> tuple[float, int, float]:
        return time.monotonic(), len(self._times), processor_seconds(self._site.cluster)

    def lap(self) -> Stretch:
        start, self._mark = self._mark, self._sample()
        pauses = np.diff(self._times[max(0, start[1] - 1) : self._mark[1]])
        return Stretch(*np.subtract(self._mark, start), pauses.max(initial=0.0))

    def held_bytes(self) -> int:
        """What the parameter tasks have resident, which is cheap enough to ask often."""
        pages = (int(Path(f"/proc/{pid}/statm").read_text().split()[1]) for pid in self._holders)
        return sum(pages) * mmap.PAGESIZE


def measure_save(site: Site, watch: Watch) -> dict:
    others = site.memory_bytes() - watch.held_bytes()
    watch.lap()
    time.sleep(CALM_SECONDS)
    before, peak, saving = watch.lap(), 0, site.session.start_save()
    while wait([saving], 0.2).not_done:
        peak = max(peak, watch.held_bytes())
    # Parts that are no longer needed go just after the answer.
    time.sleep(1)
    during = watch.lap()
    time.sleep(CALM_SECONDS)
    after = watch.lap()
    calm = Stretch(*np.add(before, after))
    seconds_lost = during.seconds - during.steps * calm.seconds / calm.steps
    return {
        "gb": round(saving.result().bytes / 1e9, 2),
        "seconds": round(during.seconds - 1, 1),
        "calm_steps_per_minute": round(60 * calm.steps / calm.seconds),
        "cost_percent": round(100 * seconds_lost / NIGHTLY_PERIOD, 1),
        "core_seconds": round(during.worked - during.steps * calm.worked / calm.steps, 1),
        "pause_ms": round(1000 * during.longest_pause),
        "calm_pause_ms": round(1000 * max(before.longest_pause, after.longest_pause)),
        "peak_gib": round((others + peak) / 2**30, 2),
        "calm_gib": round((others + watch.held_bytes()) / 2**30, 2),
    }


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--saves", type=int, default=2)
    parser.add_argument("--period", type=float, default=NIGHTLY_PERIOD, help="least seconds between saves")
    parser.add_argument("--copies", type=int, default=1)
    parser.add_argument("--parameter-tasks", type=int)
    parser.add_argument("--compute-tasks", type=int)
    parser.add_argument("--store")
    flags = vars(parser.parse_args())
    saves, period, options = flags.pop("saves"), flags.pop("period"), Options(**flags)
    with open_site(options) as site, ThreadPoolExecutor(1) as thread:
        (client,), times, stop = larkspur(options, site.tasks()), [], threading.Event()
        step = site.open_session().compile(client.fetch, client.updates)
        step.run()
        batches = itertools.takewhile(lambda _: not stop.is_set(), itertools.repeat({}))
        settings = {"save_every": None, "progress": False, "final_save": False}
        fit = thread.submit(
            sw.fit, step, batches, on_result=lambda *_: times.append(time.monotonic()), **settings
        )
        try:
            watch, first = Watch(site, times), time.monotonic() + WARM_SECONDS
            for number in range(saves):
                time.sleep(max(0.0, first + number * period - time.monotonic()))
                print(json.dumps(measure_save(site, watch)), flush=True)
        finally:
            stop.set()
        fit.result()


if __name__ == "__main__":
    main()
