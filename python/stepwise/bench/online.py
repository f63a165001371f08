"""Larkspur's model by key, which follows a folder and publishes deltas while clients score it."""

from __future__ import annotations

import collections
import contextlib
import dataclasses
import functools
import logging
import multiprocessing
import tempfile
import threading
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import Executor, ProcessPoolExecutor, ThreadPoolExecutor
from pathlib import Path
from typing import Any, cast

import numpy as np

import stepwise as sw
from stepwise.bench.clicks import FEATURES, NUMBERS
from stepwise.bench.landing import FILES_A_SECOND, Landing, new_folder
from stepwise.bench.larkspur import FULL_BATCH, FULL_SHARDS, INITIAL_ACCUMULATOR, RATE, Ranker
from stepwise.bench.night import bad_night
from stepwise.bench.options import Options
from stepwise.bench.site import Site, open_site

SCORERS, SCORED_EXAMPLES, SCORES_A_SECOND = 2, 64, 50
SAVE_SECONDS = 1.0
POLL_SECONDS = 0.02
LEAD_SECONDS = 5.0
"""The writer and the scorers have so long to start."""
GIVE_UP_SECONDS = 120.0


def online(options: Options) -> dict[str, Any]:
    """larkspur by key follows a folder and publishes deltas, while clients score. It times both."""
    if options.connect is None:
        options = options.with_size(8, 16, 6)
    with tempfile.TemporaryDirectory(prefix="stepwise-", dir=options.data) as scratch:
        root = options.input_folder or scratch
        with open_site(dataclasses.replace(options, input_folder=root)) as site, new_folder(root) as folder:
            return _Run(site, folder, Path(scratch, "published")).measure()


def _ranker(options: Options, shards: int) -> Ranker:
    """It has the main job's whole table, however many tasks hold that."""
    options = dataclasses.replace(options, keyed=1, shard_mb=options.shard_mb * FULL_SHARDS / shards)
    return Ranker(options, shards, examples=-1)


class _Run:
    def __init__(self, site: Site, folder: str, published: Path) -> None:
        self._site, self._options, tasks = site, site.options, site.tasks()
        self._shards = len(tasks.parameter)
        self._towers = max(it for it in range(1, len(tasks.compute) + 1) if FULL_BATCH % it == 0)
        self._seconds = self._options.time_limit or 65.0
        files, rows = round(self._seconds * FILES_A_SECOND), self._options.rate // FILES_A_SECOND
        clicks = _ranker(self._options, self._shards).clicks
        self._landing = Landing(folder, clicks, self._options.seed, self._options.old_files, files, rows)
        self._rows = self._landing.old_rows + files * rows
        store = self._options.store if site.cluster is None else site.cluster.store
        self._publication = sw.Publication(published, store=store)
        self._server = _Server(self._publication, self._landing)
        self._batches: list[float] = []
        self._trained: list[int] = []
        self._phases = _Phases()

    def _compile(self, session: sw.Session) -> tuple[sw.CompiledStep, sw.data.Followed]:
        ranker, landing = _ranker(self._options, self._shards), self._landing
        columns = {"ids": sw.data.vector(FEATURES, "int64"), "numbers": sw.data.vector(NUMBERS, "float32")}
        data = sw.data.parquet(
            ranker.graph,
            "clicks",
            landing.location,
            columns | {"labels": "float32", "row": "int64"},
            FULL_BATCH,
            seed=self._options.seed,
            follow=True,
            # It counts from the last landing, so it must outlast the old files.
            idle_seconds=GIVE_UP_SECONDS + landing.old_files / 50,
        )

        def tower() -> tuple[sw.Tensor, sw.Tensor]:
            batch = cast("dict[str, sw.Tensor]", data.batch())
            rows = batch.pop("row")
            return ranker.tower(**batch), rows

        losses, rows = sw.replicate(tower, self._towers)()
        loss, shape = losses.mean(), (self._rows + landing.rows,)
        counts = ranker.graph.variable("counts", shape, "int32", shards=min(self._shards, 4))
        trained = ranker.graph.variable("trained", (), "int64")
        updates = [sw.optim.Adagrad(RATE, INITIAL_ACCUMULATOR).minimize(loss), counts.scatter_add(rows, 1)]
        fetch = {"loss": loss, "trained": trained + sw.size(rows)}
        step = session.compile(fetch, [*updates, trained.add(sw.size(rows))], placer=self._options.placer)
        return step, cast("sw.data.Followed", data)

    def _note(self, _: int, result: sw.Result) -> None:
        self._batches.append(time.monotonic())
        self._trained.append(int(result["trained"]))
        self._server.check()
        if result["trained"] >= self._rows:
            raise sw.Stop

    def measure(self) -> dict[str, Any]:
        landing, options = self._landing, self._options
        landing.write_old()
        spawn = multiprocessing.get_context("spawn")
        with (
            self._site.open_session() as session,
            ProcessPoolExecutor(1 + SCORERS, spawn) as processes,
            ThreadPoolExecutor(2) as threads,
            self._server.serving(threads),
            self._phases.listening(),
        ):
            step, data = self._compile(session)
            load, began = threads.submit(self._load, processes), time.monotonic()
            load.add_done_callback(lambda it: self._server.fail(it.exception()))
            period = min(options.save_every, SAVE_SECONDS) or SAVE_SECONDS
            report = sw.fit(
                step,
                data,
                options.in_flight,
                period,
                on_result=self._note,
                publish=self._publication,
                progress=options.progress,
            )
            landed, scores = load.result()
            served = self._server.finish()
            found = self._figures(began, np.array(landed), served, scores)
            found |= {"retries": report.retries, "lost_steps": report.lost_steps}
            counts = session.read("counts")[: self._rows]
            is_once = bool((counts == 1).all() and (self._server.counts[: self._rows] == 1).all())
            is_replayed = self._replays(session, data) if options.verify else None
        found["seconds_to_resume"] = self._resume()
        return found | {"each_row_once": is_once, "verified": is_once and is_replayed}

    def _load(self, processes: Executor) -> tuple[list[float], list[list[float]]]:
        """Once the old files are served, lands the new ones while clients score."""
        site, landing = self._site, self._landing
        if not self._server.await_old():
            return [], []
        began = time.monotonic() + LEAD_SECONDS
        landed = processes.submit(landing.write_new, range(landing.new_files), began)
        where = site.address, site.workspace, site.credentials
        scorers = [
            processes.submit(_score, self._options, self._shards, where, it, began, began + self._seconds)
            for it in range(SCORERS)
        ]
        with bad_night(site, began, lambda: len(self._batches)):
            return landed.result(), [it.result() for it in scorers]

    def _figures(
        self, began: float, landed: np.ndarray, served: np.ndarray, scores: Sequence[list[float]]
    ) -> dict[str, Any]:
        landing, fresh, took = self._landing, served - landed, np.concatenate(scores) * 1e3
        deltas = np.array([it[1:] for it in self._server.shipments if it[0] > landed[0]])
        seconds = max(self._batches[-1] - landed[0], self._seconds)
        ends = landing.old_rows + landing.rows * np.arange(1, landing.new_files + 1)
        # After a rollback a file counts from when it was trained on for good.
        standing = np.minimum.accumulate(self._trained[::-1])[::-1]
        trained = np.array(self._batches)[standing.searchsorted(ends)]
        phases = {"until_trained": trained - landed, "until_served": served - trained}
        phases |= self._phases.since(landed[0]) | {"read": deltas[:, 1]}
        return {
            "benchmark": "online",
            "old_files": landing.old_files,
            "new_files": landing.new_files,
            "towers": self._towers,
            "examples_per_second": round(landing.new_files * landing.rows / seconds),
            "fresh_p50_s": round(float(np.median(fresh)), 2),
            "fresh_p99_s": round(float(np.quantile(fresh, 0.99)), 2),
            "fresh_longest_s": round(float(fresh.max()), 2),
            "scores": len(took),
            "score_p50_ms": round(float(np.median(took)), 1),
            "score_p99_ms": round(float(np.quantile(took, 0.99)), 1),
            "deltas": len(deltas),
            "delta_p50_mb": round(float(np.median(deltas[:, 0])) / 1e6, 1),
            "phases_p50_p90_longest_s": {
                name: np.quantile(it, [0.5, 0.9, 1]).round(2).tolist() for name, it in phases.items()
            },
            "seconds_for_old_files": round(self._server.old_served_at - began, 1),
        }

    def _resume(self) -> float:
        """How long a new program takes to train on a file that landed while there was none."""
        landing = self._landing
        landing.write_new(range(landing.new_files, landing.new_files + 1), 0)
        with self._site.open_session() as session:
            step, data = self._compile(session)
            began = time.monotonic()
            sw.fit(step, data, steps=1, save_every=None, final_save=False, progress=False)
            return round(time.monotonic() - began, 2)

    def _replays(self, session: sw.Session, data: sw.data.Followed) -> bool:
        """Whether a serial run over the same groups of files gives the weights that were published."""
        with sw.serial() as serial:
            step, again = self._compile(serial)
            for group in data.taken(session):
                for _ in range(again.take(serial, group)):
                    step.run()
            return all((serial.read(name) == it).all() for name, it in self._server.model.items())


class _Phases(logging.Handler):
    """Hears how long the loop's saves and the parts of its shipments take."""

    def __init__(self) -> None:
        super().__init__()
        self._heard: dict[str, list[tuple[float, float]]] = collections.defaultdict(list)

    @contextlib.contextmanager
    def listening(self) -> Iterator[None]:
        logger = logging.getLogger("stepwise.fit")
        logger.setLevel(logging.DEBUG)
        logger.addHandler(self)
        try:
            yield
        finally:
            logger.removeHandler(self)
            logger.setLevel(logging.NOTSET)

    def emit(self, record: logging.LogRecord) -> None:
        for name, seconds in getattr(record, "seconds", {}).items():
            self._heard[name].append((time.monotonic(), seconds))

    def since(self, began: float) -> dict[str, np.ndarray]:
        later = {name: [seconds for at, seconds in all if at > began] for name, all in self._heard.items()}
        return {name: np.array(it) for name, it in later.items() if it}


class _Server:
    """Keeps the published model in memory, and notes when each file's rows are all in it."""

    def __init__(self, publication: sw.Publication, landing: Landing) -> None:
        self._publication, self._landing = publication, landing
        self.model: dict[str, np.ndarray] = {}
        self.shipments: list[tuple[float, int, float]] = []
        """When each had been applied, its bytes, and how long that took."""
        self._served = np.full(landing.new_files, np.inf)
        self.old_served_at = np.inf
        self._has_old, self._is_over, self._is_finished = (threading.Event() for _ in range(3))
        self._failure: BaseException | None = None

    @property
    def counts(self) -> np.ndarray:
        return self.model["counts"]

    @contextlib.contextmanager
    def serving(self, threads: Executor) -> Iterator[None]:
        threads.submit(self._serve).add_done_callback(self._end)
        try:
            yield
        finally:
            self._is_over.set()

    def _end(self, serving: Any) -> None:
        self.fail(serving.exception())
        self._has_old.set()
        self._is_finished.set()

    def fail(self, error: BaseException | None) -> None:
        self._failure = self._failure or error

    def check(self) -> None:
        if self._failure is not None:
            # The loop would retry one of its own kinds of error, though whatever met this one has ended.
            raise RuntimeError(
                f"the server, the writer or a scorer failed: {self._failure}"
            ) from self._failure

    def await_old(self) -> bool:
        self._has_old.wait()
        return self.old_served_at < np.inf

    def finish(self) -> np.ndarray:
        """When each file was served."""
        self._is_over.set()
        self._is_finished.wait()
        self.check()
        return self._served

    def _serve(self) -> None:
        last, is_over = None, False
        while not is_over:
            is_over = self._is_over.wait(POLL_SECONDS)
            for place in self._publication.shipments(last):
                began, export = time.monotonic(), sw.serving.describe(place)
                if export.since is None:
                    self.model = sw.serving.load(place)
                for name, ids, rows in () if export.since is None else sw.serving.read(place, onto=last):
                    self.model[name][ids] = rows
                last, now = place, time.monotonic()
                self.shipments.append((now, export.bytes, now - began))
                self._note_served(now)

    def _note_served(self, now: float) -> None:
        landing = self._landing
        if not self._has_old.is_set() and self.counts[: landing.old_rows].all():
            self.old_served_at = now
            self._has_old.set()
        files = self.counts[landing.old_rows :].reshape(-1, landing.rows)
        for file in np.flatnonzero(self._served == np.inf):
            if files[file, 0] and files[file].all():
                self._served[file] = now


def _score(
    options: Options, shards: int, where: tuple[str, str, Any], number: int, began: float, end: float
) -> list[float]:
    """The seconds that each score took, with any retries."""
    ranker, took = _ranker(options, shards), list[float]()
    batches = [ranker.clicks.feeds(SCORED_EXAMPLES, options.seed, 0, number, it) for it in range(256)]
    inputs = {name: ranker.graph.input(name, it.shape, it.dtype) for name, it in batches[0].items()}
    with sw.connect(where[0], where[1], credentials=where[2]) as session:
        insist = functools.partial(_insist, session, end + GIVE_UP_SECONDS)
        # On a busy host the faults may have begun by now.
        step = insist(session.compile, ranker.tower(**inputs))
        insist(step.run, batches[0])
        while (due := max(began + len(took) / SCORES_A_SECOND, time.monotonic())) < end:
            time.sleep(max(due - time.monotonic(), 0))
            insist(step.run, batches[len(took) % len(batches)])
            took.append(time.monotonic() - due)
    return took


def _insist(session: sw.Session, deadline: float, call: Callable[[Any], Any], argument: object) -> Any:
    """Makes a call again after each fault, and raises the last one's error at the deadline."""
    while True:
        try:
            return call(argument)
        except (sw.StepsLost, sw.Unavailable, sw.Overloaded, sw.OutcomeUnknown, sw.ResultExpired) as error:
            if time.monotonic() >= deadline:
                raise
            if isinstance(error, sw.StepsLost):
                session.acknowledge(error)
