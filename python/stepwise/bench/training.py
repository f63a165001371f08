"""Drives a benchmark's clients with `sw.fit`, and records what they saw."""

from __future__ import annotations

import contextlib
import os
import threading
import time
from collections.abc import Callable, Sequence
from concurrent.futures import FIRST_EXCEPTION, Executor, Future, ThreadPoolExecutor, wait
from dataclasses import dataclass, field
from typing import Any, NamedTuple

import stepwise as sw
from stepwise.bench.churn import Strike, churn
from stepwise.bench.job import Client, Feeds
from stepwise.bench.night import bad_night
from stepwise.bench.prefetch import Prefetcher
from stepwise.bench.rows_on_disk import watching_memory, write_every_row
from stepwise.bench.site import Site
from stepwise.bench.slow import slow_machines
from stepwise.bench.usage import Sample

DRAIN = -1
"""Stands for the index of a step that only applies a pending gradient."""
FEED_THREADS = 4
STEPS_BEFORE_TRACE = 100
SHARE_BEFORE_TRACE = 0.6
"""A run of long steps is traced once this share of its time has passed."""
STEPS_BEFORE_USAGE = 20
"""The processor's time is counted from here, so that loading and compiling are left out."""


class Seen(NamedTuple):
    """A result, and when it reached its client."""

    time: float
    result: sw.Result


@dataclass
class Record:
    """One run. Times are `time.monotonic()`'s; the lists of steps and reports go by client."""

    steps: list[sw.CompiledStep]
    began: float
    seen: list[Seen] = field(default_factory=list)
    """In order of arrival, and with the steps that a rollback later undid."""
    reports: list[sw.FitReport] = field(default_factory=list)
    struck: list[Strike] = field(default_factory=list)
    """What `--churn` has killed, and when it really did."""
    trace: Future[sw.Trace] | None = None
    usage: dict[str, Any] = field(default_factory=dict)
    """What a step cost the processor, if that is known."""
    first_predictions: list[float] = field(init=False)
    """Each step's predicted seconds before it had run."""

    def __post_init__(self) -> None:
        self.first_predictions = [step.predicted_seconds for step in self.steps]


def parse_key(key: str) -> tuple[int, int]:
    """The client that ran a step, and the step's index among that client's, or `DRAIN`."""
    _, client, index = key.rsplit("/", 2)
    return int(client), DRAIN if index.startswith("pending-") else int(index)


def train(site: Site, clients: Sequence[Client], on_cut: Callable[[Record], None] = lambda _: None) -> Record:
    """Compiles every client's step, and then runs them all at once for as long as the options say.

    If that is interrupted or fails after some results, `on_cut` is first given their record.
    """
    with contextlib.ExitStack() as stack:
        sessions = [stack.enter_context(site.open_session()) for _ in clients]
        steps = [
            session.compile(fetch=client.fetch, updates=client.updates, placer=site.options.placer_in_use)
            for session, client in zip(sessions, clients, strict=True)
        ]
        peak: dict[str, float] = {}
        if site.options.memory_share:
            holders = [pid for pid, role in site.processes().items() if role == "parameter task"]
            peak = stack.enter_context(watching_memory(holders)) if holders else peak
            write_every_row(site.session)
        feeders = stack.enter_context(ThreadPoolExecutor(FEED_THREADS))
        threads = stack.enter_context(ThreadPoolExecutor(len(clients)))
        roles = site.processes()
        roles = roles and roles | {os.getpid(): "client"}
        driver = _Driver(site, clients, feeders, roles, Record(steps, time.monotonic()))
        stack.callback(driver.stopped.set)
        stack.enter_context(bad_night(site, driver.record.began, driver.record.seen.__len__))
        stack.enter_context(slow_machines(site, driver.record.began))
        stack.enter_context(churn(site, driver.record.began, driver.record.struck))
        try:
            driver.record.reports = driver.fit_all(threads)
        except (KeyboardInterrupt, sw.Error):
            if driver.record.seen:
                on_cut(driver.record)
            raise
        if driver.sample:
            driver.record.usage = driver.sample.per_step_until(len(driver.record.seen))
        driver.record.usage |= peak
        # The plans may have changed, and cannot be asked for once the sessions close.
        for step in steps:
            step.explain()
        return driver.record


@dataclass
class _Driver:
    site: Site
    clients: Sequence[Client]
    feeders: Executor
    roles: dict[int, str]
    record: Record
    sample: Sample | None = None
    stopped: threading.Event = field(default_factory=threading.Event)

    def fit_all(self, threads: Executor) -> list[sw.FitReport]:
        # One client stays on this thread, where Ctrl-C reaches it at once.
        if len(self.clients) == 1:
            return [self.fit(0)]
        fits = [threads.submit(self.fit, number) for number in range(len(self.clients))]
        wait(fits, return_when=FIRST_EXCEPTION)
        self.stopped.set()
        return [fit.result() for fit in fits]

    def is_trace_due(self, index: int) -> bool:
        limit = self.site.options.time_limit
        is_late = limit is not None and time.monotonic() - self.record.began > SHARE_BEFORE_TRACE * limit
        return self.record.trace is None and (index == STEPS_BEFORE_TRACE or is_late)

    def fit(self, number: int) -> sw.FitReport:
        options, make = self.site.options, self.clients[number].feeds
        prefetcher = make and Prefetcher(make, self.feeders, depth=2 * FEED_THREADS)

        def batch(index: int) -> Feeds | None:
            if self.stopped.is_set():
                return None
            return prefetcher(index) if prefetcher else {}

        def note(index: int, result: sw.Result) -> None:
            self.record.seen.append(Seen(time.monotonic(), result))
            if (number, index) == (0, STEPS_BEFORE_USAGE):
                self.sample = Sample(self.roles, len(self.record.seen))
            if options.trace and number == 0 and self.is_trace_due(index):
                self.record.trace = self.site.session.trace(4)

        def share(total: int) -> int:
            return len(range(number, total, len(self.clients)))

        # A checkpoint holds the whole workspace, so one client saves for all.
        return sw.fit(
            self.record.steps[number],
            batch,
            in_flight=max(1, share(options.in_flight)),
            save_every=float(options.save_every) if options.save_every and number == 0 else None,
            steps=options.steps and share(options.steps),
            seconds=options.time_limit,
            on_result=note,
            progress=options.progress if number == 0 else False,
            name=str(number),
            final_save=False,
        )
