"""From the record of a run to its figures."""

from __future__ import annotations

import time
from collections.abc import Mapping, Sequence
from typing import Any

import numpy as np

from stepwise.bench import churn
from stepwise.bench.night import pauses
from stepwise.bench.options import Options
from stepwise.bench.site import Site
from stepwise.bench.training import Record

LOSS_WINDOW = 100
TIMELINE_SECONDS = 5
SLOW_STEPS_SHOWN = 10
PAUSES_SHOWN = 8
MOST_GAPS_SHOWN = 100


class Meter:
    """Gives the figures that every training run has. Make one just before the job's graph is built."""

    def __init__(self, site: Site) -> None:
        self._site, self._tasks, self._machines = site, site.tasks(), site.machines()
        self._traffic, self._load, self._opened = site.traffic(), site.leader_load(), time.monotonic()

    def cut_short(self, record: Record) -> dict[str, Any]:
        """Those that need nothing more of the cluster. Every result counts as a step."""
        return {"benchmark": self._site.options.label, "cut_short": True, **speed(record, self._opened)}

    def read(self, record: Record) -> dict[str, Any]:
        """Call it as soon as the run has ended."""
        site, options = self._site, self._site.options
        load, memory_bytes = leader(self._load, site.leader_load()), site.memory_bytes()
        site.settle()
        echoed = ("in_flight", "placer", "input", "shard_mb", "hot", "seed", "copies", "delay")
        return {
            "benchmark": options.label,
            "fewer_machines": options.fewer_machines,
            **speed(record, self._opened),
            "seconds_to_ready": round(self._opened - site.began, 3),
            "core_ms_per_step": None,
            **record.usage,
            **load,
            **plan(record),
            **backups(site.backups()),
            **learning(record),
            **traffic(record, self._traffic, site.traffic()),
            "slowest_steps": [str(step) for step in site.session.slow_steps(SLOW_STEPS_SHOWN)],
            "memory_gib": memory_bytes and round(memory_bytes / 2**30, 3),
            "tasks": len(self._tasks.parameter) + len(self._tasks.compute),
            "machines": len(self._machines),
            "masters": len(site.session.status()["masters"]),
            "clients": len(record.steps),
            **{key: getattr(options, key) for key in echoed},
            "verified": None,
        }


def speed(record: Record, opened: float) -> dict[str, Any]:
    """The rate is of the steps that still stand, from the first submission to the last result.

    `opened` is when the cluster was ready and the graph not yet built.
    """
    times = np.sort([seen.time for seen in record.seen])
    seconds = times[-1] - record.began
    steps = sum(report.steps for report in record.reports) if record.reports else len(times)
    later = times[len(times) // 2 :]
    p50, p99 = np.percentile([1000 * seen.result.seconds for seen in record.seen], [50, 99])
    gaps = np.percentile(1000 * np.diff(times), [50, 99]).round(2).tolist() if len(times) > 1 else [None] * 2
    return {
        "steps_per_minute": round(60 * steps / seconds, 1),
        "steps_per_minute_in_second_half": round(60 / np.diff(later).mean(), 1) if np.ptp(later) else None,
        "p50_ms": round(p50, 2),
        "p99_ms": round(p99, 2),
        "gap_p50_ms": gaps[0],
        "gap_p99_ms": gaps[1],
        "longest_pause_s": round(np.diff(times).max(initial=0.0), 3),
        "longest_pauses": _longest_pauses(times - record.began),
        "seconds_to_first_step": round(times[0] - opened, 3),
        "steps": steps,
        "seconds": round(seconds, 3),
        "lost_steps": sum(report.lost_steps for report in record.reports),
        "checkpoints": sum(report.saves for report in record.reports),
        "step_ms": round(1000 * seconds / max(steps, 1), 3),
        "gaps_s": np.diff(times).round(2).tolist() if len(times) <= MOST_GAPS_SHOWN else None,
        "steps_each_5_s": np.bincount(((times - record.began) // TIMELINE_SECONDS).astype(int)).tolist(),
    }


def _longest_pauses(times: np.ndarray) -> list[list[float]]:
    """When each of the longest gaps between results began, and how long it was, in order of time."""
    gaps = np.diff(times)
    longest = np.sort(np.argsort(gaps)[-PAUSES_SHOWN:])
    return [[round(float(times[at]), 1), round(float(gaps[at]), 3)] for at in longest]


def examples_per_second(record: Record, examples: int) -> int | None:
    """The rate from the first result to the last, less the steps that were lost."""
    seconds = np.ptp([seen.time for seen in record.seen])
    return (
        round((sum(report.steps for report in record.reports) - 1) * examples / seconds) if seconds else None
    )


def leader(before: Mapping[str, Any], after: Mapping[str, Any]) -> dict[str, Any]:
    """The leader's load from planning to the last step. If another took over, it is that one's since then."""
    same_term = before["term"] == after["term"]
    gained = {key: after[key] - before[key] * same_term for key in ("cpu_seconds", "seconds", "plans")}
    return {
        "leader_cores": round(gained["cpu_seconds"] / gained["seconds"], 3),
        "leader_changed": not same_term,
        "plans_installed": gained["plans"],
        "epochs_ended": after["epoch"] - before["epoch"],
    }


def night(record: Record, options: Options) -> dict[str, Any]:
    """Each fault's longest pause, and how many results came in each second."""
    times = np.array([seen.time for seen in record.seen])
    commits = {"commits_per_second": np.bincount((times - record.began).astype(int)).tolist()}
    if options.has_strikes:
        strikes = [[round(seconds, 1), kind] for seconds, kind in record.struck]
        return {"pauses_s": churn.pauses(times, record.began, record.struck), "strikes": strikes, **commits}
    assert options.time_limit is not None, "a night has a time limit"
    return {"pauses_s": pauses(times, record.began, options.time_limit), **commits}


def plan(record: Record) -> dict[str, Any]:
    """What the planner said of one step: the largest, if the clients' differ."""
    step = max(record.steps, key=lambda step: step.operations)
    return {
        "predicted_step_ms": round(1000 * step.predicted_seconds, 3),
        "modelled_step_ms": round(1000 * step.modelled_seconds, 3),
        "step_ms_predicted_at_first": round(1000 * record.first_predictions[record.steps.index(step)], 3),
        "operations": step.operations,
        "operations_as_written": step.operations_as_written,
        "tasks_per_step": step.tasks,
    }


def backups(tallies: Sequence[Mapping[str, Any]]) -> dict[str, Any]:
    """Of machines with backups: the share of their steps that ran twice, and of results that came first."""
    steps = sum(tally["steps"] for tally in tallies)
    if not steps:
        return {}
    return {
        "work_repeated": round(sum(tally["repeated"] for tally in tallies) / steps, 3),
        "finished_itself": {
            tally["machine"]: round(1 - tally["from_backups"] / tally["transfers"], 3)
            for tally in tallies
            if tally["transfers"]
        },
    }


def learning(record: Record) -> dict[str, Any]:
    """The first and last losses, and whether the mean over the last steps is below that over the first."""
    results = sorted((seen.result for seen in record.seen), key=lambda result: result.step)
    losses = [float(result["loss"]) for result in results if "loss" in result]
    if not losses:
        return {}
    window = max(1, min(LOSS_WINDOW, len(losses) // 4))
    return {
        "first_losses": [round(loss, 6) for loss in losses[:3]],
        "last_losses": [round(loss, 6) for loss in losses[-3:]],
        "loss_fell": sum(losses[-window:]) < sum(losses[:window]),
    }


def traffic(
    record: Record, before: Mapping[Any, tuple[int, int]], after: Mapping[Any, tuple[int, int]]
) -> dict[str, Any]:
    """Bytes between machines, for each step run. The busiest machine's count both ways."""
    per_step = np.array([np.subtract(now, before.get(agent, 0)) for agent, now in after.items()]) / len(
        record.seen
    )
    return {
        "busiest_machine_bytes_per_step": round(per_step.sum(axis=1).max()),
        "busiest_sender_bytes_per_step": round(per_step[:, 0].max()),
        "network_bytes_per_step": round(per_step[:, 0].sum()),
    }
