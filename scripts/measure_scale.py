"""Takes a large running cluster through one night of `larkspur`, and measures each part of it.

    python scripts/measure_scale.py ADDRESS --shards 800 --towers 4000 --record run.json \\
        --lose-machines ./stop-some-machines --lose-leader './stop-master {leader}'

It trains with checkpoints, saves every row, and then runs the two commands in turn while it trains again.
The last line is JSON. `stepwise bench larkspur --verify-record run.json` holds the run to the serial
interpreter.
"""

from __future__ import annotations

import argparse
import json
import subprocess
import threading
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor, wait
from contextlib import contextmanager
from typing import Any

import numpy as np

import stepwise as sw
from stepwise.bench import Options, figures, recording
from stepwise.bench.larkspur import larkspur
from stepwise.bench.site import Site
from stepwise.bench.training import Record, Seen


class Phases:
    """Runs beside the training loop, and tells it when to pause and to end."""

    def __init__(self, site: Site, record: Record, given: argparse.Namespace) -> None:
        self.site, self.record, self.given = site, record, given
        self.may_train, self.is_over = threading.Event(), threading.Event()
        self.may_train.set()
        self.found: dict[str, Any] = {}

    def batch(self, _: int) -> dict[str, Any] | None:
        self.may_train.wait()
        return None if self.is_over.is_set() else {}

    def run(self, opened: float) -> None:
        try:
            self.await_steps(1)
            self.found["seconds_to_first_step"] = round(self.record.seen[0].time - opened, 1)
            self.found["start"] = self.site.leader_load()
            self.train_with_a_checkpoint()
            self.save_in_full()
            self.strike("machines_lost", self.given.lose_machines)
            self.strike(
                "leader_lost", self.given.lose_leader.format(leader=self.site.session.status()["leader"])
            )
        finally:
            self.is_over.set()
            self.may_train.set()

    def await_steps(self, count: int) -> None:
        wanted = len(self.record.seen) + count
        while len(self.record.seen) < wanted and not self.is_over.wait(0.02):
            pass

    @contextmanager
    def phase(self, name: str) -> Iterator[dict[str, Any]]:
        """Gives the phase's figures to add to. Its first pause counts from the last commit before it."""
        load, first, began = self.site.leader_load(), len(self.record.seen), time.monotonic()
        found = self.found[name] = {}
        yield found
        seconds, times = time.monotonic() - began, np.array([it.time for it in self.record.seen[first - 1 :]])
        found |= {
            "seconds": round(seconds, 1),
            "steps_per_minute": round(60 * (len(times) - 1) / seconds),
            "longest_pause_s": round(np.diff(times).max(initial=0.0), 2),
            "steps_each_second": np.bincount((times[1:] - began).clip(0).astype(int)).tolist(),
            **figures.leader(load, self.site.leader_load()),
            "machines_up": len(self.site.machines()),
        }
        print(round(time.time(), 1), name, json.dumps(found), flush=True)

    def train_with_a_checkpoint(self) -> None:
        """One whole period between checkpoints, which begins with one, after some steps without."""
        sent, steps = self.site.traffic(), len(self.record.seen)
        with self.phase("calm") as found:
            time.sleep(self.given.calm)
            moved = np.array([np.subtract(now, sent[agent]) for agent, now in self.site.traffic().items()])
            megabytes = moved[:, 0] / 1e6 / max(1, len(self.record.seen) - steps)
            found |= {"sender_mb": round(megabytes.max(), 2), "network_mb": round(megabytes.sum(), 1)}
        with self.phase("checkpoint") as found:
            began = time.monotonic()
            found["saved_gb"] = round(self.site.session.save(progress=False).bytes / 1e9, 2)
            found["save_s"] = round(time.monotonic() - began, 1)

    def save_in_full(self) -> None:
        """Trains beside the save for a while, and then lets the save have the machines."""
        began, saving = time.monotonic(), self.site.session.start_save(full=True)
        with self.phase("beside_full_save") as found:
            wait([saving], self.given.beside)
            found["saving"] = self.site.session.status()["workspaces"][0]["saving"]
        self.may_train.clear()
        while wait([saving], 5).not_done and time.monotonic() - began < self.given.save_limit:
            print(round(time.time(), 1), self.site.session.status()["workspaces"][0]["saving"], flush=True)
        if saving.done():
            self.found["full_save"] = {"gb": saving.result().bytes / 1e9, "seconds": time.monotonic() - began}
            print(round(time.time(), 1), "full_save", self.found["full_save"], flush=True)
        self.may_train.set()
        self.await_steps(2 * self.site.options.in_flight)

    def strike(self, name: str, command: str) -> None:
        with self.phase(name):
            subprocess.run(command, shell=True, check=True)
            time.sleep(self.given.after_fault)
            self.await_steps(1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("address")
    parser.add_argument("--shards", type=int, default=800)
    parser.add_argument("--towers", type=int, default=4000)
    parser.add_argument("--shard-mb", type=float, default=50)
    parser.add_argument("--placer", default="cost")
    parser.add_argument("--calm", type=float, default=30, help="seconds of training before the checkpoint")
    parser.add_argument("--beside", type=float, default=30, help="seconds of training beside the full save")
    parser.add_argument("--save-limit", type=float, default=600, help="seconds to wait for the full save")
    parser.add_argument("--after-fault", type=float, default=10, help="seconds of training after each fault")
    parser.add_argument("--lose-machines", required=True, metavar="COMMAND")
    parser.add_argument("--lose-leader", required=True, metavar="COMMAND", help="{leader} is its address")
    parser.add_argument("--record", required=True, help="a file for the run's order and hashes")
    given = parser.parse_args()
    size = {"parameter_tasks": given.shards, "compute_tasks": given.towers, "shard_mb": given.shard_mb}
    options = Options(connect=given.address, wait=60, record_mb=16, **size)
    site = Site(options, None)
    tasks, opened = site.tasks(), time.monotonic()
    (client,) = larkspur(options, tasks)
    with site.session, site.open_session() as session, ThreadPoolExecutor(1) as thread:
        step = session.compile(fetch=client.fetch, updates=client.updates, placer=given.placer)
        record = Record([step], time.monotonic())
        phases = Phases(site, record, given)
        running = thread.submit(phases.run, opened)
        try:
            report = sw.fit(
                step,
                phases.batch,
                save_every=None,
                on_result=lambda _, result: record.seen.append(Seen(time.monotonic(), result)),
                progress=False,
                name="0",
                final_save=False,
            )
        finally:
            phases.is_over.set()
        record.reports.append(report)
        recording.write(given.record, session, options, tasks, record)
        running.result()
        print(step.explain(), *session.slow_steps(5), sep="\n")
        print(json.dumps(phases.found | {"steps": report.steps, "lost_steps": report.lost_steps}))


if __name__ == "__main__":
    main()
