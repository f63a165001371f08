"""Users with small jobs, coming and going beside the main job.

The main job runs alone, then in the crowd at high priority, then alone again, and its rates are compared.
Before that the crowd has the cluster to itself, and before that each of its jobs does. The figures of traffic
and of the leader's load count the crowd's share too. With --hostile, the users of `hostile` come with the
crowd, and the main job has two copies.
"""

from __future__ import annotations

import contextlib
import dataclasses
import math
import multiprocessing
import random
import threading
import time
import urllib.request
from collections.abc import Iterator
from concurrent.futures import Executor, Future, ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

import stepwise as sw
from stepwise.bench import figures, verify
from stepwise.bench.hostile import Attackers
from stepwise.bench.job import Client
from stepwise.bench.larkspur import larkspur
from stepwise.bench.options import Options
from stepwise.bench.site import Site, open_site
from stepwise.bench.small_jobs import small_job
from stepwise.bench.training import Record, train

USERS_A_PROCESS = 5
STAY_SECONDS = (2.0, 8.0)
AWAY_SECONDS = (0.5, 2.0)
SOLITARY_SECONDS = 0.1
STARVED_SECONDS = 5.0
"""A job starves if it ever waits this long for a step."""
WARM_UP_SECONDS = 3.0


class User(NamedTuple):
    """Someone in the crowd. Without TLS there are no names, and only the workspaces differ."""

    number: int
    address: str
    workspace: str
    credentials: Path | str | None


class Visit(NamedTuple):
    """From connecting to dropping the workspace."""

    user: int
    seconds_to_first_step: float
    latencies: list[float]
    """Of the steps after the first."""
    error: str | None
    is_serial: bool


def crowd(options: Options) -> dict[str, Any]:
    """--users users with small, different jobs in their own workspaces, coming and going beside larkspur."""
    span = (options.seconds or 60.0) / 2
    context, processes = multiprocessing.get_context("spawn"), -(-options.users // USERS_A_PROCESS)
    with open_site(options) as site, ProcessPoolExecutor(processes, context) as pool:
        if site.cluster is not None:
            site.cluster.allow(workspace=site.workspace, priority="high")
        users = [_user(site, number) for number in range(options.users)]
        groups = [users[first::processes] for first in range(processes)]
        solitary = [_visit(user, SOLITARY_SECONDS, False) for user in users]
        together = _visits(_invite(pool, groups, time.monotonic(), span / 2, options))

        meter = figures.Meter(site)
        clients = larkspur(options, site.tasks())
        site.options = dataclasses.replace(options, seconds=WARM_UP_SECONDS + 2 * span, steps=None)
        # The crowd's times are counted from when the job is ready to run.
        site.session.compile(clients[0].fetch, clients[0].updates, placer=options.placer)
        arrival = time.monotonic() + WARM_UP_SECONDS + span / 2
        guests = _invite(pool, groups, arrival, span, options)
        with _under_attack(site, arrival, span) as attacks:
            record, beside = train(site, clients), _visits(guests)
        found = meter.read(record) | _main_job(record, arrival, span) | attacks
        found |= _small_jobs(solitary, together, beside, span)
        if options.verify:
            differences = next(verify.differences(site.session, clients, record, options), None)
            found["verified"] = differences is None and all(visit.is_serial for visit in together + beside)
        priorities = {it["name"]: it["priority"] for it in site.session.status()["workspaces"]}
        return found | {"users": options.users, "priority": priorities[site.workspace]}


@contextlib.contextmanager
def _under_attack(site: Site, arrival: float, span: float) -> Iterator[dict[str, Any]]:
    """Gives figures that are filled in at the end: what hostile users got, and how health checks fared."""
    found: dict[str, Any] = {}
    if not site.options.hostile:
        yield found
        return
    if site.cluster is None or not site.credentials:
        raise sw.LaunchError("--hostile needs a cluster of the benchmark's own, under TLS")
    failures, stopped, term = [], threading.Event(), site.leader_load()["term"]

    def probe() -> None:
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
        while not stopped.wait(0.2):
            for master in site.address.split(","):
                try:
                    opener.open(f"http://{master}/healthz", timeout=1).close()
                except OSError as error:
                    failures.append(error)

    attackers = Attackers(site.address, site.cluster.credentials_of, arrival, span, only=site.options.attacks)
    threading.Thread(target=probe, daemon=True).start()
    try:
        yield found
    finally:
        stopped.set()
        found |= {"hostile_outcomes": attackers.stop(), "failed_health_checks": len(failures)}
    found["leader_changed"] = site.leader_load()["term"] != term


def _user(site: Site, number: int) -> User:
    credentials = (
        site.cluster.credentials_of(f"user-{number}")
        if site.cluster is not None and site.credentials
        else site.credentials
    )
    return User(number, site.address, f"{site.workspace}-user-{number}", credentials)


def _invite(
    pool: Executor, groups: list[list[User]], arrival: float, span: float, options: Options
) -> list[Future]:
    return [pool.submit(_group, group, arrival, span, options) for group in groups]


def _visits(groups: list[Future]) -> list[Visit]:
    return [visit for group in groups for visit in group.result()]


def _group(users: list[User], arrival: float, span: float, options: Options) -> list[Visit]:
    def come_and_go(user: User) -> list[Visit]:
        draw, visits = random.Random(f"{options.seed}/{user.number}"), []
        time.sleep(max(0.0, arrival - time.monotonic()))
        end = time.monotonic() + span
        time.sleep(draw.uniform(0, min(AWAY_SECONDS[0], span / 2)))
        while (left := end - time.monotonic()) > 0:
            visits.append(_visit(user, min(left, draw.uniform(*STAY_SECONDS)), options.verify))
            time.sleep(min(max(0.0, end - time.monotonic()), draw.uniform(*AWAY_SECONDS)))
        return visits

    with ThreadPoolExecutor(len(users)) as threads:
        return [visit for visits in threads.map(come_and_go, users) for visit in visits]


def _visit(user: User, seconds: float, is_verified: bool) -> Visit:
    """Runs one step after another, as fast as they are answered."""
    job, began, first, results = small_job(user.number), time.monotonic(), float("nan"), []
    assert job.feeds is not None, "a small job is fed"
    try:
        with sw.connect(user.address, user.workspace, credentials=user.credentials) as session:
            step = session.compile(job.fetch, job.updates)
            results.append(step.run(job.feeds(0)))
            first = time.monotonic() - began
            while time.monotonic() - began < max(seconds, first + SOLITARY_SECONDS):
                results.append(step.run(job.feeds(len(results))))
            session.drop_workspace()
    except sw.Error as error:
        return Visit(user.number, first, [result.seconds for result in results[1:]], repr(error), True)
    latencies = [result.seconds for result in results[1:]]
    return Visit(user.number, first, latencies, None, not is_verified or _is_serial(job, results))


def _is_serial(job: Client, results: list[sw.Result]) -> bool:
    assert job.feeds is not None, "a small job is fed"
    with sw.serial() as serial:
        step = serial.compile(job.fetch, job.updates)
        pairs = ((step.run(job.feeds(index)), result) for index, result in enumerate(results))
        return all(
            expected[name].tobytes() == got[name].tobytes() for expected, got in pairs for name in expected
        )


def _main_job(record: Record, arrival: float, span: float) -> dict[str, Any]:
    times = np.array([seen.time for seen in record.seen])

    def rate(start: float, end: float) -> float:
        return 60 * np.count_nonzero((start <= times) & (times < end)) / (end - start)

    alone = [rate(arrival - span / 2, arrival), rate(arrival + span, min(arrival + 1.5 * span, times[-1]))]
    crowded = rate(arrival, arrival + span)
    return {
        "steps_per_minute": round(crowded, 1),
        "steps_per_minute_before_and_after": [round(float(rate), 1) for rate in alone],
        "share_of_rate_kept": round(crowded / max(float(np.mean(alone)), 1e-9), 3),
        "longest_pause_s": round(float(np.diff(times[times >= arrival - 1]).max(initial=0)), 3),
        "main_job_retries": sum(report.retries for report in record.reports),
        "main_job_lost_steps": sum(report.lost_steps for report in record.reports),
    }


def _small_jobs(
    solitary: list[Visit], together: list[Visit], beside: list[Visit], span: float
) -> dict[str, Any]:
    def percentile(visits: list[Visit], share: float) -> float:
        return round(
            1000 * np.percentile([time for visit in visits for time in visit.latencies] or [0], share), 2
        )

    served = [visit for visit in beside if not math.isnan(visit.seconds_to_first_step)]
    steps = np.zeros(len(solitary), int)
    np.add.at(steps, [visit.user for visit in served], [1 + len(visit.latencies) for visit in served])
    waits = [(visit.user, max([visit.seconds_to_first_step, *visit.latencies])) for visit in beside]
    errors = [visit.error for visit in solitary + together + beside if visit.error]
    return {
        "small_p50_ms": percentile(beside, 50),
        "small_p99_ms": percentile(beside, 99),
        "small_p99_ms_alone": percentile(solitary, 99),
        "small_p99_ms_without_main_job": percentile(together, 99),
        "small_steps_per_second": round(steps.sum() / span),
        "small_fewest_steps": int(steps.min()),
        "small_longest_wait_s": round(np.nanmax([wait for _, wait in waits]), 3),
        "starved_users": len({user for user, wait in waits if not wait < STARVED_SECONDS}),
        "visits": len(beside),
        "failed_visits": len(errors),
        "errors": errors[:3],
    }
