"""`stepwise bench nightly`: the seconds that the work between two nights takes.

Everything grows with `--shard-mb` but the rows that a night changes, so two runs show what follows the table.
"""

from __future__ import annotations

import filecmp
import itertools
import shutil
import tempfile
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

import numpy as np

import stepwise as sw
from stepwise._local.command import run_command
from stepwise.bench.options import Options
from stepwise.bench.usage import resident_bytes

WIDTH = 32
ROUNDS = 3
"""How often each thing is timed. Every time is shown."""
BUSY_ROWS = 20_000
"""The rows that a night changes, which are scattered over the table."""
ROWS_A_SAVE = 10_000
"""How many of those change between two saves."""
SAVES = 400
"""In a night."""
KEYS_A_STEP = 4096
"""While memory is measured."""
ROWS_A_FILE = 10_000
"""Of the logs."""


class _Times(dict[str, Any]):
    @contextmanager
    def of(self, name: str) -> Iterator[None]:
        began = time.monotonic()
        yield
        self.setdefault(f"{name}_s", []).append(round(time.monotonic() - began, 3))


def nightly(options: Options) -> dict[str, Any]:
    """Names, forks, warm starts, exports, deltas, tables by key, logs and evaluation."""
    if options.connect:
        raise sw.InvalidRequest("this benchmark watches its own processes, so it starts its own cluster")
    shards, times = options.parameter_tasks or 4, _Times()
    rows = 8 * shards * int(options.shard_mb * 1e6 / (8 * 4 * WIDTH) + 1)
    with tempfile.TemporaryDirectory(dir=options.data) as folder:

        def cluster() -> sw.LocalCluster:
            settings: dict[str, Any] = {"tls": options.tls, "store": options.store, "read_roots": folder}
            memory = int(4 * options.shard_mb * 1e6) + (1 << 30)
            return sw.local(shards, 2, 2, options.masters, options.data, parameter_memory=memory, **settings)

        with cluster() as local, local.session("nightly") as session:
            _night(times, session, rows, shards)
            is_right = _shipping(times, local.store, Path(folder))
            _going_back(times, local, session, rows, shards)
            session.drop_workspace()
        with cluster() as local:
            _keys(times, local, rows, shards)
            _logs(times, local, Path(folder), rows // 4)
        for kind in ("hashed", "keyed"):
            times[f"{kind}_bytes_a_row"] = _bytes_a_row(cluster(), rows, shards, kind == "keyed")
    size = round(rows * 4 * WIDTH / 1e6)
    return {"benchmark": options.name, "table_mb": size, **times, "verified": is_right}


def _night(times: _Times, session: sw.Session, rows: int, shards: int) -> None:
    graph, random = sw.Graph(), np.random.default_rng(0)
    table = graph.variable("table", (rows, WIDTH), init=sw.init.uniform(-1, 1, seed=1), shards=shards)
    step = session.compile(updates=table.scatter_add(graph.input("ids", (None,), "int64"), 0.01))
    session.save(full=True, keep="old")
    busy, written = random.integers(rows, size=BUSY_ROWS), 0
    for number in range(SAVES):
        step.run({"ids": random.choice(busy, ROWS_A_SAVE, replace=False)})
        if number < SAVES - ROUNDS:
            written += session.save().bytes
        else:
            with times.of("named_save"):
                written += session.save(keep="new" if number == SAVES - 1 else str(number)).bytes
    times["saved_mb"] = round(written / 1e6)


def _shipping(times: _Times, store: str, folder: Path) -> bool:
    """Says whether each delta made its base the full export, byte for byte."""

    def export(way: str, name: str, checkpoint: str, **how: Any) -> Path:
        shutil.rmtree(to := folder / name, ignore_errors=True)
        flags = [f"--{key}={it}" for key, it in {"store": store, "checkpoint": checkpoint, **how}.items()]
        with times.of(f"{way}{name}"):
            if way:
                run_command("export", "nightly", f"{to}/", *flags)
            else:
                sw.serving.export(store, "nightly", to, checkpoint, **how)
        return to

    base, is_right = folder / "base", True
    sw.serving.export(store, "nightly", base, "old")
    for _, way in itertools.product(range(ROUNDS), ["", "command_"]):
        whole, delta = export(way, "export", "new"), export(way, "delta", "new", since="old")
        export(way, "bfloat16_delta", "new", since="old", dtype="bfloat16")
        with times.of(f"{way}apply"):
            run_command("apply", base, delta) if way else sw.serving.apply(base, delta)
        is_right &= all(filecmp.cmp(it, base / it.name, shallow=False) for it in whole.iterdir())
        shutil.rmtree(whole)
        sw.serving.apply(base, export(way, "backward_delta", "old", since="new"))
    times["delta_mb"] = round(sw.serving.describe(delta).bytes / 1e6, 1)
    shutil.rmtree(base)
    return is_right


def _going_back(times: _Times, cluster: sw.LocalCluster, session: sw.Session, rows: int, shards: int) -> None:
    """Each lasts until every shard can be read."""
    sample = np.linspace(0, rows - 1, 4 * shards).astype(np.int64)
    for number in range(ROUNDS):
        with times.of("restore"):
            # Shards go back to the newest checkpoint from memory, so two older ones take turns.
            session.restore(str(SAVES - 2 - number % 2), progress=False)
            session.read("table", sample)
        with times.of("fork"):
            fork = cluster.session(f"fork-{number}", fork=("nightly", "new"))
            fork.read("table", sample)
        with fork:
            fork.drop_workspace()
        graph = sw.Graph(init=sw.init.warm("nightly", "new", new=["feature"]))
        table, feature = graph.variable("table", (rows, WIDTH), shards=shards), graph.variable("feature", 1)
        with cluster.session(f"warm-{number}") as warm:
            with times.of("warm_start"):
                warm.compile(table[sample] + feature).run()
            warm.drop_workspace()


def _keys(times: _Times, cluster: sw.LocalCluster, rows: int, shards: int) -> None:
    """A tenth of the capacity is admitted in ten steps, and then the table is doubled."""
    keys = np.random.default_rng(0).integers(2**62, size=(10, rows // 100))
    for number in range(ROUNDS):
        with cluster.session(f"keys-{number}") as session:
            step = _training(session, rows, shards, is_keyed=True)
            with times.of("admit"):
                for batch in keys:
                    step.run({"keys": np.tile(batch, 2)})
            with times.of("grow"):
                session.grow("table", 2)
            session.drop_workspace()


def _bytes_a_row(cluster: sw.LocalCluster, rows: int, shards: int, is_keyed: bool) -> float:
    """A fresh cluster's parameter tasks have this much resident, once half as many keys as rows have come."""
    with cluster, cluster.session("memory") as session:
        step, random = _training(session, rows, shards, is_keyed), np.random.default_rng(0)
        for _ in range(1 + rows // (2 * KEYS_A_STEP)):
            step.run({"keys": np.tile(random.integers(2**62, size=KEYS_A_STEP), 2)})
        resident = resident_bytes([node.pid for node in cluster.nodes("parameter") if node.pid])
        session.drop_workspace()
    return round(resident / rows, 1)


def _training(session: sw.Session, rows: int, shards: int, is_keyed: bool) -> sw.CompiledStep:
    graph, init = sw.Graph(), sw.init.uniform(seed=1)
    keys = graph.input("keys", (None,), "int64")
    if is_keyed:
        rules: dict[str, Any] = {"admit_after": 2, "evict_idle": 1000}
        found = sw.nn.KeyedEmbedding(graph, "table", rows, WIDTH, init=init, shards=shards, **rules)(keys)
    else:
        found = graph.variable("table", (rows, WIDTH), init=init, shards=shards)[sw.hash(keys) % rows]
    return session.compile(updates=sw.optim.SGD(0.1).minimize(found.sum()))


def _logs(times: _Times, cluster: sw.LocalCluster, folder: Path, examples: int) -> None:
    """CSV files become Parquet, and are read on one night. The next has one more, and evaluates on all."""
    random, logs = np.random.default_rng(0), folder / "logs"
    texts = [folder / f"{number}.csv" for number in range(ROUNDS + 1 + examples // ROWS_A_FILE)]
    for path in texts:
        columns = [random.integers(most, size=ROWS_A_FILE) for most in (2**40, 200, 2)]
        np.savetxt(path, np.stack(columns, 1), "%d", ",", header="item,country,clicked", comments="")
    for _ in range(ROUNDS):
        shutil.rmtree(logs, ignore_errors=True)
        with times.of("command_convert"):
            run_command("convert", *texts, f"{logs}/")
    files = sorted(logs.iterdir())
    read: dict[str, Any] = {"item": sw.data.hashed(1 << 16), "country": "int64", "clicked": "float32"}
    metrics = [sw.metrics.AUC(), sw.metrics.NormalizedEntropy(by="country"), sw.metrics.Calibration()]
    with cluster.session("logs") as session:
        for night in range(ROUNDS + 1):
            graph, own = sw.Graph(), times if night else _Times()
            with own.of("only_new"):
                known = files[: len(files) - ROUNDS + night]
                data = sw.data.parquet(graph, "logs", known, read, ROWS_A_FILE, only_new=True)
                batch = data.batch()
                logits = graph.variable("w", 1 << 16, init=sw.init.normal(seed=1))[batch["item"]]
                loss = sw.nn.sigmoid_cross_entropy(logits, batch["clicked"]).mean()
                sw.fit(session.compile(updates=sw.optim.SGD(0.1).minimize(loss)), data, progress=False)
            held_out = sw.data.parquet(graph, "held_out", files, read, ROWS_A_FILE)
            batch = held_out.batch()
            fetches = {"logits": graph.variables["w"][batch["item"]], "labels": batch["clicked"]}
            with own.of("evaluate"):
                sw.evaluate(session.compile(fetches | {"country": batch["country"]}), held_out, metrics)
        session.drop_workspace()
