"""The clients that train by `sw.fit`."""

import contextlib
import itertools
import shutil
import threading
import time
import zlib
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from typing import Any, NamedTuple

import numpy as np

import stepwise as sw
from judge.workloads.client import Client
from judge.workloads.job import write_parquet

NIGHTS, MOST_ROWS, FIRST_CAPACITY, DISTINCT_KEYS = 6, 16_384, 48, 400
KEYS = np.random.default_rng(2).integers(-(2**63), 2**63, DISTINCT_KEYS)


class Crash(Exception):
    """The program dies."""


class Abandoned(Exception):
    """The month cannot go on."""


class Job(NamedTuple):
    step: sw.CompiledStep
    data: sw.data.Dataset


def checksums(session: sw.Session) -> dict[str, int]:
    """Of every variable but the dataset's."""
    names = [it.name for it in session.variables() if not it.name.startswith("log/")]
    return {name: zlib.crc32(session.read(name).tobytes()) for name in names}


class Nightly(Client):
    """Trains a keyed table on a folder that grows, and does the same in a serial session that meets no fault.

    Each month has a workspace of its own. In some, files also arrive while a crashed loop is unfinished. The
    order of rows then depends on where it crashed, so those have no serial twin.
    """

    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self.stem, self.months = self.workspace, itertools.count()

    def run_name(self) -> str:
        return f"night-{self.night}"

    def turn(self, stop: threading.Event) -> None:
        self.workspace = f"{self.stem}-{next(self.months)}"
        self.files, self.rows, self.capacity = self.folder / self.workspace, 0, FIRST_CAPACITY
        self.files.mkdir()
        self.twin = sw.serial(self.workspace) if self.rng.random() < 0.65 else None
        self.began, self.ends = time.monotonic(), {}
        with contextlib.suppress(Abandoned), self.twin or contextlib.nullcontext():
            for self.night in itertools.takewhile(lambda _: not stop.is_set(), range(NIGHTS)):
                self.hang_up()
                self.train_a_night()
                self.rng.choice([self.grow, self.grow, self.undo_a_night, self.warm_start, self.rerun])()
        self.attempt(lambda: self.session.drop_workspace())
        self.hang_up()
        shutil.rmtree(self.files)

    def who(self) -> dict:
        return super().who() | {"month": getattr(self, "began", 0)}

    def must(self, action: Any) -> None:
        """A month whose workspace went with the store gives errors for good."""
        for _ in range(40):
            if self.attempt(action):
                return
        self.record.note("abandoned", **self.who())
        raise Abandoned

    def deliver(self) -> None:
        rng, count = np.random.default_rng(self.rng.getrandbits(32)), self.rng.randint(200, 700)
        ranks = np.minimum(rng.zipf(1.2, count), DISTINCT_KEYS) + 7 * self.night
        rows = {
            "id": self.rows + np.arange(count),
            "item": KEYS[ranks % DISTINCT_KEYS],
            "y": rng.random(count),
        }
        # A late file's name sorts anywhere among the others.
        write_parquet(self.files / f"{rng.integers(10**9)}.parquet", rows, row_group_size=128)
        self.rows += count

    def table(self, g: sw.Graph) -> sw.nn.KeyedEmbedding:
        rules = {"admit_after": 2, "evict_idle": 6, "halve_every": 16}
        return sw.nn.KeyedEmbedding(g, "items", self.capacity, 4, shards=2, **rules)

    def build(self, session: sw.Session, init: Any = None) -> Job:
        g, updates = sw.Graph(copies=self.copies, init=init), []
        columns = {"id": "int64", "item": sw.data.key(), "y": "float32"}
        data = sw.data.parquet(g, "log", self.files, columns, 32, seed=3, window=64, only_new=True)
        items, seen = self.table(g), g.variable("seen", (MOST_ROWS,), "int64", shards=2, trainable=False)

        def tower() -> sw.Tensor:
            batch = data.batch()
            updates.append(seen.scatter_add(batch["id"], 1))
            return sw.square(sw.tanh(items(batch["item"])).sum(axis=1) - batch["y"])

        loss = sw.replicate(tower, 2)().mean()
        return Job(session.compile({"loss": loss}, [*updates, sw.optim.Adagrad(0.1).minimize(loss)]), data)

    def compile_scoring(self) -> sw.CompiledStep:
        g = sw.Graph(copies=self.copies)
        keys = g.input("keys", (None,), "int64")
        logits = self.table(g)(keys).sum(axis=1)
        fetch = {"logits": logits, "labels": logits * 0 + 1, "age": keys * 0 + g.variables["items/step"]}
        return self.session.compile(fetch)

    def evaluate(self, scoring: sw.CompiledStep) -> None:
        """The twin never does, so the two differ if this counts as a sighting or a use."""
        batches = [{"keys": keys} for keys in np.array_split(KEYS, 8)]
        with self.call("evaluate_in_loop") as entry:
            report = sw.evaluate(scoring, batches, [sw.metrics.LogLoss(by="age", name="age")], progress=False)
            entry["ages"] = list(report["age"])

    def fit(self, may_crash: bool, op: str = "fit") -> None:
        def on_result(index: int, result: sw.Result) -> None:
            self.worked_since = time.monotonic() - result.seconds
            time.sleep(0.03)
            if self.rng.random() < 0.05:
                self.evaluate(scoring)
            if may_crash and self.rng.random() < 0.03:
                self.hang_up()
                raise Crash

        with self.call("build"):
            job, scoring = self.build(self.session), self.compile_scoring()
        with self.call(op):
            options = {"on_result": on_result, "keep": self.run_name(), "progress": False}
            sw.fit(job.step, job.data, in_flight=4, save_every=0.3, **options)

    def train_a_night(self) -> None:
        for _ in range(self.rng.randint(1, 2)):
            self.deliver()
        for crashes in itertools.count():
            with contextlib.suppress(Crash):
                self.must(lambda crashes=crashes: self.fit(may_crash=crashes < 2))
                break
            if self.twin is None and self.rng.random() < 0.7:
                self.deliver()
        if self.twin:
            sw.fit(*self.build(self.twin), keep=self.run_name(), progress=False)
        self.ends[self.run_name()] = self.rows, self.capacity
        self.must(lambda: self.inspect(self.rows))

    def inspect(self, rows: int) -> None:
        with self.call("night", rows=rows) as entry:
            seen, keys = self.session.read("seen"), self.session.read("items/keys")
            entry["trained"] = [np.unique(seen[:rows]).tolist(), int(seen[rows:].sum())]
            slots = sw.nn.key_slots(keys, KEYS)
            entry["keys"] = [int((slots >= 0).sum()), len(set(slots[slots >= 0]))]
            entry |= {"got": checksums(self.session), "serial": self.twin and checksums(self.twin)}

    def rerun(self) -> None:
        """The finished program is run again, and must train nothing."""
        self.hang_up()
        self.must(lambda: self.fit(may_crash=False, op="refit"))
        self.must(lambda: self.inspect(self.rows))

    def undo_a_night(self) -> None:
        """The next night must then train the undone files again."""
        name = self.rng.choice(list(self.ends))
        rows, self.capacity = self.ends[name]

        def restore() -> None:
            with self.call("undo", name=name):
                self.session.restore(name, progress=False)

        self.must(restore)
        if self.twin:
            self.twin.restore(name)
        self.must(lambda: self.inspect(rows))

    def look_up(self, session: sw.Session) -> int:
        table = self.table(sw.Graph(copies=self.copies))
        return zlib.crc32(session.compile(table(KEYS)).run().value.tobytes())

    def grow(self) -> None:
        """Until the table has its new size, and that is saved."""
        found, wanted = [], 2 * self.capacity
        self.must(lambda: found.append(self.look_up(self.session)))

        def sizes() -> list[int]:
            with self.call("sizes", old=wanted // 2) as entry:
                rows = Counter({it.name: it.shape[0] for it in self.session.variables() if it.shape})
                entry["rows"] = [rows[f"items{it}"] for it in ("", "/adagrad", "/used")]
                entry["rows"] += [8 * rows[f"items/{it}"] for it in ("keys", "sightings")]
            return entry["rows"]

        def grow_once() -> None:
            # A snapshot is refused for a loss, and the list of variables is not.
            self.session.read("items/step")
            if sizes()[0] != wanted:
                with self.call("grow"):
                    self.session.grow("items", 2)
            self.session.save(progress=False)
            if sizes()[0] != wanted:
                raise sw.Unavailable("it has gone back")

        self.must(grow_once)
        self.capacity = wanted
        if self.twin:
            self.twin.grow("items", 2)
        self.must(lambda: found.append(self.look_up(self.session)))
        self.record.note("grown", **self.who(), lookups=found)
        self.must(lambda: self.inspect(self.rows))

    def warm_start(self) -> None:
        """Another workspace starts from tonight's checkpoint, with the keys and the optimizer's state."""
        with contextlib.suppress(sw.Error), self.connect(f"{self.workspace}-warm-{self.night}") as heir:
            try:
                with self.call("warm") as entry:
                    self.build(heir, sw.init.warm(self.workspace, self.run_name()))
                    entry |= {"got": checksums(heir), "source": checksums(self.session)}
            finally:
                heir.drop_workspace()


class Meddler(Client):
    """Runs short loops, in each of which another session writes the loop's variable, and its own tries to."""

    def __init__(self, *arguments: Any) -> None:
        super().__init__(*arguments)
        self.loops = itertools.count(1)

    def prepare(self) -> None:
        self.slots = sw.Graph(copies=self.copies).variable("slots", (3,), "int64", shards=3)
        self.counting = self.session.compile(updates=self.slots.scatter_add([0], 1))

    def turn(self, stop: threading.Event) -> None:
        self.attempt(self.loop)

    def write_from_outside(self, number: int) -> bool:
        with contextlib.suppress(sw.Error), self.connect(self.workspace) as other:
            other.write(self.slots, number, [1])
            return True
        return False

    def loop(self) -> None:
        number = next(self.loops)
        with self.call("meddled_loop", number=number, steps=40) as entry:

            def on_result(index: int, result: sw.Result) -> None:
                self.worked_since = time.monotonic() - result.seconds
                time.sleep(0.04)
                if index == 5 and "own_write" not in entry:
                    entry["own_write"] = "done"
                    try:
                        self.session.write(self.slots, number, [2])
                    except sw.Error as error:
                        entry["own_write"] = type(error).__name__
                    # On the loop's own thread, any session's write is refused.
                    with ThreadPoolExecutor(1) as thread:
                        entry["is_written"] = thread.submit(self.write_from_outside, number).result()

            entry["before"] = self.session.read(self.slots).tolist()
            options = {"on_result": on_result, "name": f"loop-{number}", "progress": False}
            entry["last"] = sw.fit(self.counting, 40, 4, 60.0, **options).checkpoint.id
            entry["ends"] = [it.id for it in self.session.checkpoints() if it.ends_loop]
            entry["after"] = self.session.read(self.slots).tolist()
