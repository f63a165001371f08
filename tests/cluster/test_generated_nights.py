"""Nights that draw the features of tables together, and are held to an oracle that is not `sw.serial()`."""

import contextlib
import copy
import os
import random
import signal
import time
from unittest import mock

import numpy as np
import pytest
import table_oracle as oracle
from faulty_disks import faulty_disks
from probes import stalling
from test_generated_stages import stage_processes

import stepwise as sw

# Each of the first two buckets gets as many keys as it has counters.
CANDIDATES = [(it - 50) * 0x1234567891 for it in range(100)]
KEYS = sorted(
    key for half in (0, 1) for key in [it for it in CANDIDATES if oracle.hashed(it) % 2 == half][:15]
)
EVENTS = ["grow", "reshard", "warm", "warm without state", "warm and larger", "fork", "restore", "rerun"]
# The rows of later weeks pass through a user's own code, whose processes are struck at these steps.
PLAIN_WEEKS = 24
STRIKES = {(0, 7): signal.SIGKILL, (1, 12): signal.SIGSTOP, (2, 3): signal.SIGKILL}


def add_ballast(cluster):
    """It takes all the memory that a task gives to whole shards, so even the tiniest goes to disk."""
    cluster.session("ballast").read(sw.Graph().variable("ballast", (3 << 23,), shards=3), [0])


@pytest.fixture(scope="module", params=["memory", "disk", "elastic"])
def cluster(request, tmp_path_factory):
    disk = {"disk": tmp_path_factory.mktemp("rows"), "parameter_memory": "64MiB"}
    reserved = 0 if request.param == "elastic" else sw.keyed._MOST_RESERVED_ROWS
    with (
        mock.patch.object(sw.keyed, "_MOST_RESERVED_ROWS", reserved),
        sw.local(3, 2, **(disk if request.param == "disk" else {})) as cluster,
    ):
        if request.param == "disk":
            add_ballast(cluster)
        yield cluster


class Week:
    def __init__(self, cluster, seed, placer="cost"):
        self.placer = placer
        self.cluster, self.draw, self.name = cluster, random.Random(seed), f"week-{seed}"
        choose = self.draw.choice
        self.rules = {"admit_after": choose([1, 2, 3]), "evict_idle": [0, 1, 3, None][seed % 4]}
        self.rules["halve_every"] = choose([3, 1000])
        self.delay, self.dtype = choose([0, 0, 1, 3]), choose(["float32", "float32", "float16"])
        self.shards, self.replicas, self.init = choose([1, 2, 3]), choose([1, 3]), None
        self.tables = [oracle.Keyed(16, self.delay, self.rules), oracle.Hashed(16, self.delay)]
        self.session, self.has_stage = cluster.session(self.name), seed >= PLAIN_WEEKS
        self.struck = self.failed = 0

    def compile(self):
        g, capacity = sw.Graph(init=self.init), self.tables[0].capacity
        form = {"shards": self.shards, "init": oracle.FIRST_VALUE, "dtype": self.dtype}
        keyed = sw.nn.KeyedEmbedding(g, "keyed", capacity, 1, **form, **self.rules)
        hashed = g.variable("hashed", (capacity, 1), **form)
        tower = sw.replicate(lambda it: self.join(keyed(it), hashed[sw.hash(it) % capacity]), self.replicas)
        rows, steps = tower(g.input("keys", (None,), "int64")), []
        for optimizer, delay in (sw.optim.SGD(0.25, 0.5), self.delay), (sw.optim.Adagrad(0.5), 0):
            with sw.when(g.input("on", (), "bool")):
                update = optimizer.minimize(-rows.sum(), delay=delay)
            steps.append(self.session.compile(rows, [update, *self.more_updates(g)], placer=self.placer))
        return steps

    def more_updates(self, g):
        return []

    def join(self, *columns):
        if not self.has_stage:
            return sw.concatenate(columns, 1)
        like = (sw.size(columns[0], 0), 2), "float32"
        return sw.op(lambda *it: np.hstack(it), *columns, like=like, gradient=lambda dy, *_: np.hsplit(dy, 2))

    def check(self, rows, keys):
        expected = np.transpose([it.values(keys) for it in self.tables])
        np.testing.assert_allclose(rows, expected, rtol=1e-5 if self.dtype == "float32" else 2e-2)

    def strike(self, number):
        for pid in stage_processes(self.cluster):
            with contextlib.suppress(ProcessLookupError):
                os.kill(pid, number)
                self.struck += 1
        assert self.struck

    def run(self, step, feeds, key):
        """Each process that was struck may fail one try at the next step that needs it."""
        while True:
            try:
                return step.run(feeds, key=key)
            except (sw.StepFailed, sw.Unavailable) as error:
                assert "its Python process" in str(error) and self.struck > self.failed
                self.failed += 1

    def night(self, number, runs):
        steps, draw, batches = self.compile(), self.draw, []
        for at in range(20):
            keys = [KEYS[(at // 4 * 7 + draw.randrange(12)) % len(KEYS)] for _ in range(16)]
            which, feeds = draw.randrange(2), {"keys": keys, "on": draw.random() < 0.8}
            if self.has_stage and (number, at) in STRIKES:
                self.strike(STRIKES[number, at])
            self.check(self.run(steps[which], feeds, f"{number}-{at}").value, keys)
            batches.append((which, feeds))
            for table in self.tables if feeds["on"] else ():
                table.train(keys, [oracle.momentum, oracle.adagrad][which], is_delayed=not which)
        for again in (self.compile() for _ in range(runs - 1)):
            for at, (which, feeds) in enumerate(batches):
                again[which].run(feeds, key=f"{number}-{at}")
        if draw.random() < 0.5:
            self.session.apply_pending(steps[0])
            for table in self.tables * self.delay:
                table.apply({}, oracle.momentum, is_delayed=True)
        self.session.save(keep=f"night-{number}")

    def serve(self, folder):
        sw.serving.export(self.cluster.store, self.session.workspace, folder, weights_only=True)
        weights = sw.serving.load(folder)
        slots = sw.nn.key_slots(weights["keyed/keys"], KEYS)
        ids = [oracle.hashed(key) % len(weights["hashed"]) for key in KEYS]
        self.check(np.c_[np.where(slots >= 0, weights["keyed"][slots, 0], 0), weights["hashed"][ids]], KEYS)

    def morning(self, number, event):
        old, self.init = self.session, None
        if event == "restore":
            tables = copy.deepcopy(self.tables)
            self.night(f"bad-{number}", 1)
            self.tables = tables
            old.restore(f"night-{number}")
        if event in ("grow", "warm and larger"):
            for table in self.tables:
                table.double()
        self.shards = self.shards % 3 + 1 if event == "reshard" else self.shards
        for name in ("keyed", "hashed") if event in ("grow", "reshard") else ():
            old.grow(name, 2) if event == "grow" else old.reshard(name, self.shards)
        for table in self.tables if event == "warm without state" else ():
            table.forget_state()
        if event.startswith("warm"):
            self.init = sw.init.warm(old.workspace, moved={"hashed": "repeat"}, state="state" not in event)
        if event.startswith(("warm", "fork")):
            fork = (old.workspace, f"night-{number}") if event == "fork" else None
            self.session = self.cluster.session(f"{self.name}-{number}", fork=fork)
            old.close()


class WeekOnBadDisks(Week):
    """Every disk is full or stalled as some steps begin. The oracle shows if a refused one left a trace."""

    def __init__(self, cluster, seed, spoil):
        super().__init__(cluster, seed)
        self.spoil, self.faults, self.refused = spoil, random.Random(seed), 0

    def more_updates(self, g):
        """The tables are too small ever to fill a page."""
        return [g.variable("wide", (24, 4096), shards=3, trainable=False).add(1)]

    def run(self, step, feeds, key):
        if fault := self.faults.choice(["full", "stalled", None, None, None]):
            with contextlib.ExitStack() as spoilt:
                for node in self.cluster.nodes("parameter"):
                    spoilt.enter_context(self.spoil(node.pid, fault))
                future = step.submit(feeds, key=key)
                time.sleep(0.1)
            try:
                return future.result()
            except sw.StepFailed as error:
                assert fault == "full" and "No space left" in str(error)
                self.refused += 1
        return super().run(step, feeds, key)


@pytest.mark.parametrize("seed", [*range(PLAIN_WEEKS), *range(PLAIN_WEEKS, 2 * PLAIN_WEEKS, 3)])
def test_every_lookup_and_export_is_as_the_guides_say(cluster, tmp_path, seed):
    check_week(Week(cluster, seed), seed, tmp_path)


@pytest.mark.parametrize("seed", range(0, PLAIN_WEEKS, 3))
def test_so_they_are_when_backups_repeat_the_work_of_machines_that_stall(tmp_path, seed):
    cover, form = ["pairs", "backups"][seed % 2], ["direct", "striped", "flat", "nested"][seed // 6]
    with sw.local(3, 6, machines=9) as cluster, stalling(cluster):
        week = Week(cluster, seed, sw.Exchange(form=form, owners=2, machines="all", cover=cover))
        week.replicas = 4
        check_week(week, seed, tmp_path)
        backups = [it for workspace in cluster.status()["workspaces"] for it in workspace["backups"]]
        assert any(it["from_backups"] for it in backups)


@pytest.mark.parametrize("seed", range(0, PLAIN_WEEKS, 5))
def test_so_they_are_when_disks_for_rows_keep_filling_and_stalling(tmp_path, seed):
    disk = {"disk": tmp_path / "rows", "parameter_memory": "64MiB"}
    with faulty_disks(tmp_path) as spoil, sw.local(3, 2, **disk) as cluster:
        add_ballast(cluster)
        check_week(week := WeekOnBadDisks(cluster, seed, spoil), seed, tmp_path / "exports")
    assert week.refused


def check_week(week, seed, tmp_path):
    for number, event in enumerate([EVENTS[seed // 3 % len(EVENTS)], *week.draw.sample(EVENTS, 2), "end"]):
        week.night(number, runs=1 + (event == "rerun"))
        week.serve(tmp_path / str(number))
        week.morning(number, event)
    week.session.close()
    assert week.tables[0].evicted or week.rules["evict_idle"] is None
