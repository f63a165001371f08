"""Trains `larkspur` with large shards on a running cluster, and measures its saves and its recovery.

    python scripts/measure_large_saves.py ADDRESS --shards 80 --towers 400 --record run.json

It alternates spells with and without saves, and then makes a full save beside the ordinary ones. After that
it prints "ready for a fault", and waits for someone to kill a parameter task. The last line is JSON.
`stepwise bench larkspur --verify-record run.json` then holds the run to the serial interpreter.
"""

from __future__ import annotations

import argparse
import itertools
import json
import threading
import time

import numpy as np

import stepwise as sw
from stepwise.bench import Options, recording
from stepwise.bench.job import Tasks
from stepwise.bench.larkspur import larkspur
from stepwise.bench.training import Record, Seen

START = time.monotonic()


def now() -> float:
    return time.monotonic() - START


def say(*words: object) -> None:
    print(f"{now():7.1f}", *words, flush=True)


class Night:
    """Runs beside the training loop, with a session of its own."""

    def __init__(self, session: sw.Session, record: Record, given: argparse.Namespace) -> None:
        self.session, self.record, self.given = session, record, given
        self.is_saving, self.is_over = threading.Event(), threading.Event()
        self.due = 0.0
        self.saves: list[tuple[float, float, int]] = []
        """When each ordinary save began and ended, and its size."""
        self.figures: dict[str, object] = {"failed_saves": 0}

    def run(self) -> None:
        try:
            while not self.record.seen:
                time.sleep(0.05)
            self.figures["first_step_s"] = first = round(now(), 1)
            threading.Thread(target=self.keep_saving, daemon=True).start()
            self.compare_rates()
            self.save_often() if self.given.many else self.save_in_full()
            self.figures["first_checkpoint_after_first_step_s"] = round(self.saves[0][1] - first, 1)
            say("ready for a fault:", self.figures)
            self.await_recovery()
        finally:
            self.is_over.set()

    def keep_saving(self) -> None:
        while self.is_saving.wait():
            time.sleep(max(0, self.due - now()))
            if not self.is_saving.is_set():
                continue
            began, self.due = now(), now() + self.given.save_every
            try:
                checkpoint = self.session.save(progress=False)
            except sw.StepsLost as loss:
                self.session.acknowledge(loss)
            except sw.Error as error:
                self.figures["failed_saves"] += 1
                say("a save failed:", error)
            else:
                self.saves.append((began, now(), checkpoint.bytes))
                say(f"saved step {checkpoint.step}: {checkpoint.bytes / 1e9:.2f} GB in {now() - began:.1f} s")

    def compare_rates(self) -> None:
        rates, gaps = {"with": [], "without": []}, []
        for kind, seconds in zip(itertools.cycle(["with", "without"]), self.given.spells):
            began, self.due = now(), now() + self.given.save_every / 6
            self.is_saving.set() if kind == "with" else self.is_saving.clear()
            time.sleep(seconds)
            rates[kind].append(self.rate(began))
            gaps += [self.longest_gap(began)] if kind == "with" else []
            say(f"{rates[kind][-1]} steps a minute {kind} saves")
        self.figures |= {f"steps_per_minute_{kind}_saves": found for kind, found in rates.items()}
        self.figures["longest_gap_s"] = max(gaps)

    def save_often(self) -> None:
        sizes = []
        for count in range(1, self.given.many + 1):
            sizes.append(self.session.save(progress=False).bytes)
            if count % 50 == 0:
                say(f"{count} saves; the last 50 were of {min(sizes[-50:]):,} to {max(sizes[-50:]):,} bytes")
        self.figures["largest_save_over_median"] = round(max(sizes[1:]) / np.median(sizes), 2)
        self.is_saving.set()

    def save_in_full(self) -> None:
        began = told = now()
        self.is_saving.set()
        saving = self.session.start_save(full=True)
        while now() - began < self.given.full_wait and not (saving.done() and not saving.exception()):
            if saving.done():
                self.figures["failed_saves"] += 1
                say("the full save failed, and is asked for again:", saving.exception())
                saving = self.session.start_save(full=True)
            if now() - told >= 10:
                say(self.progress(), self.rate(told), "a minute")
                told = now()
            time.sleep(0.2)
        is_complete = saving.done() and not saving.exception()
        written = saving.result().bytes if is_complete else self.progress()["written_bytes"]
        self.figures |= {
            "full_save_is_complete": is_complete,
            "full_save_s": round(now() - began, 1),
            "full_save_gb": round(written / 1e9, 1),
            "steps_per_minute_in_full_save": self.rate(began),
            "longest_gap_in_full_save_s": self.longest_gap(began),
        }

    def progress(self) -> dict[str, int]:
        return self.session.status()["workspaces"][0]["saving"] or {"written_bytes": 0}

    def await_recovery(self) -> None:
        began, seen = now(), self.record.seen
        while now() - began < self.given.fault_wait and not self.session.losses():
            time.sleep(0.5)
        count = len(seen)
        while len(seen) < count + 100:
            time.sleep(0.2)
        self.figures["longest_pause_s"] = round(float(np.diff(self.times(began - 5)).max()), 1)
        for loss in self.session.losses():
            heard = [it.result.step for it in seen if loss.restored_step < it.result.step <= max(loss.steps)]
            self.figures |= {"lost_steps": len(loss.steps), "loss_is_exact": loss.exact}
            self.figures["lost_steps_unreported"] = len(set(heard) - set(loss.steps))

    def times(self, since: float) -> list[float]:
        return [at for it in list(self.record.seen) if (at := it.time - START) >= since]

    def rate(self, since: float) -> int:
        return round(60 * len(self.times(since)) / (now() - since))

    def longest_gap(self, since: float) -> float:
        """Between the answers to ordinary saves, or from either end of the spell to the nearest."""
        ends = [ended for _, ended, _ in self.saves if ended >= since]
        return round(float(np.diff([since, *ends, now()]).max()), 1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("address")
    for name, default in [("shards", 80), ("towers", 400), ("copies", 1)]:
        parser.add_argument(f"--{name}", type=int, default=default)
    for name, default in [("shard-mb", 7500), ("save-every", 30), ("full-wait", 3600), ("fault-wait", 120)]:
        parser.add_argument(f"--{name}", type=float, default=default)
    spells = "the seconds of each spell, with saves and without in turn"
    parser.add_argument("--spells", type=float, nargs="+", default=[60, 30, 60, 30, 60], help=spells)
    parser.add_argument(
        "--record-mb", type=float, default=256, help="the sample of each variable that is hashed"
    )
    parser.add_argument("--many", type=int, help="make this many saves in a row, in place of the full one")
    parser.add_argument("--record", help="a file for the run's order and hashes")
    given = parser.parse_args()
    options = Options("larkspur", shard_mb=given.shard_mb, copies=given.copies, record_mb=given.record_mb)
    tasks = Tasks(
        [f"parameter-{index}" for index in range(given.shards)],
        [f"compute-{index}" for index in range(given.towers)],
    )
    (client,) = larkspur(options, tasks)
    with sw.connect(given.address, "night", "run") as session, sw.connect(given.address, "night") as beside:
        record = Record([session.compile(fetch=client.fetch, updates=client.updates)], time.monotonic())
        night = Night(beside, record, given)
        threading.Thread(target=night.run, daemon=True).start()
        report = sw.fit(
            record.steps[0],
            lambda _: None if night.is_over.is_set() else {},
            save_every=None,
            on_result=lambda _, result: record.seen.append(Seen(time.monotonic(), result)),
            progress=False,
            name="0",
            final_save=False,
        )
        night.is_saving.clear()
        record.reports.append(report)
        night.figures["steps_each_second"] = np.bincount(np.array(night.times(0), int)).tolist()
        print(json.dumps(night.figures), flush=True)
        if given.record:
            recording.write(given.record, session, options, tasks, record)


if __name__ == "__main__":
    main()
