"""What a second copy costs while all is calm, and how long a parameter machine's loss takes to get over.

    python scripts/measure_failover.py --copies 2
    python scripts/measure_failover.py --shards 1 --tasks-a-machine 1 --shard-mb 15000 --row-adagrad

It trains larkspur's model with five towers a shard, saves, times a calm stretch, and kills the machine that
is home to the table's last shard. It prints one JSON object.
"""

from __future__ import annotations

import argparse
import itertools
import json
import os
import signal
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np

import stepwise as sw
from stepwise.bench import Options
from stepwise.bench.larkspur import Ranker
from stepwise.bench.site import Site

TOWERS_A_SHARD = 5


def parse() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--copies", type=int, default=2)
    parser.add_argument("--shards", type=int, default=24)
    parser.add_argument("--tasks-a-machine", type=int, default=8)
    parser.add_argument("--shard-mb", type=float, default=50)
    parser.add_argument(
        "--row-adagrad", action="store_true", help="one accumulator a row, to halve the memory"
    )
    parser.add_argument("--seconds", type=float, default=20, help="of calm, between the save and the loss")
    return parser.parse_args()


def processor_seconds(cluster: sw.LocalCluster) -> float:
    """Unlike the rate, this says much the same on a box that others are using."""
    stats = [
        Path(f"/proc/{node.pid}/stat").read_text().rpartition(")")[2].split() for node in cluster.nodes()
    ]
    return sum(int(stat[11]) + int(stat[12]) for stat in stats) / os.sysconf("SC_CLK_TCK")


def calm(site: Site, times: list[float], seconds: float) -> dict:
    def sample() -> tuple:
        return site.traffic(), processor_seconds(site.cluster), len(times), time.monotonic()

    before, *start = sample()
    time.sleep(seconds)
    after, *end = sample()
    worked, steps, seconds = np.subtract(end, start)
    traffic = np.array([np.subtract(after[agent], before[agent]) for agent in after]) / steps
    return {
        "steps_per_minute": round(60 * steps / seconds),
        "processor_ms_per_step": round(1000 * worked / steps, 2),
        "memory_gib": round(site.memory_bytes() / 2**30, 2),
        "busiest_machine_bytes_per_step": round(traffic.sum(axis=1).max()),
        "network_bytes_per_step": round(traffic[:, 0].sum()),
    }


def loss(site: Site, times: list[float]) -> dict:
    def table() -> sw.VariableInfo:
        return next(info for info in site.session.variables() if info.name == "table")

    home, nodes = table().homes[-1], site.cluster.nodes()
    machine = next(node.machine for node in nodes if node.name == home)
    seen, killed = len(times), time.monotonic()
    os.kill(next(node.pid for node in nodes if node.name == machine), signal.SIGKILL)
    while table().homes[-1] == home or site.session.status()["workspaces"][0]["missing_copies"]:
        time.sleep(0.1)
    rebuilt, steps = time.monotonic(), len(times)
    while len(times) < steps + 100:
        time.sleep(0.1)
    pauses = np.diff(times[seen - 1 :])
    return {
        "longest_pauses_s": np.sort(pauses)[:-4:-1].round(2).tolist(),
        "seconds_to_two_copies": round(rebuilt - killed, 1),
        "steps_meanwhile": steps - seen,
    }


def main() -> None:
    flags = parse()
    options = Options(copies=flags.copies, shard_mb=flags.shard_mb)
    parameter, towers = max(flags.shards, 2 * flags.tasks_a_machine), TOWERS_A_SHARD * flags.shards
    machines = (parameter + towers) // flags.tasks_a_machine
    with sw.local(parameter, towers, machines, tls=True, spares=1, parameter_memory="64GiB") as cluster:
        site, times, stop = Site(options, cluster), [], threading.Event()
        ranker = Ranker(options, flags.shards)
        ranker.optimizer = sw.optim.RowAdagrad if flags.row_adagrad else sw.optim.Adagrad
        client = ranker.client(towers)
        step = site.open_session().compile(client.fetch, client.updates)
        step.run()
        batches = itertools.takewhile(lambda _: not stop.is_set(), itertools.repeat({}))
        settings = {"save_every": None, "progress": False, "final_save": False}
        with ThreadPoolExecutor(1) as thread:
            fit = thread.submit(
                sw.fit, step, batches, on_result=lambda *_: times.append(time.monotonic()), **settings
            )
            try:
                site.session.save()
                found = calm(site, times, flags.seconds) | (loss(site, times) if flags.copies > 1 else {})
            finally:
                stop.set()
        print(json.dumps({**found, "lost_steps": fit.result().lost_steps}))


if __name__ == "__main__":
    main()
