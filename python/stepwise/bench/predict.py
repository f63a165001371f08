"""Larkspur's model scores Parquet files, and the workers write each example's number and score."""

from __future__ import annotations

import dataclasses
import os
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, cast

import numpy as np

import stepwise as sw
from stepwise.bench.clicks import FEATURES, NUMBERS, Clicks
from stepwise.bench.files import ROW_GROUP_ROWS
from stepwise.bench.landing import Folder, encoded, new_folder
from stepwise.bench.larkspur import FULL_SHARDS, Ranker
from stepwise.bench.options import Options
from stepwise.bench.site import Site, open_site

FILES, FILE_ROWS, TOWER_EXAMPLES, ROUNDS = 32, 1 << 18, 1024, 3


def predict(options: Options) -> dict[str, Any]:
    """larkspur's model scores 8 million examples in files with sw.predict, on the cores that it may use."""
    cores = len(os.sched_getaffinity(0))
    if options.connect is None:
        options = options.with_size(cores, cores, 1)
    with tempfile.TemporaryDirectory(prefix="stepwise-", dir=options.data) as scratch:
        root = options.input_folder or scratch
        with open_site(dataclasses.replace(options, input_folder=root)) as site, new_folder(root) as files:
            return _measure(site, root, files, cores)


def write_files(location: str, clicks: Clicks, seed: int) -> None:
    def write(file: int) -> None:
        rows = np.arange(file * FILE_ROWS, (file + 1) * FILE_ROWS)
        examples = clicks.feeds(FILE_ROWS, seed, file) | {"row": rows}
        folder.put(f"{file:03}.parquet", encoded(examples, row_group_size=ROW_GROUP_ROWS))

    folder = Folder(location)
    with ThreadPoolExecutor(4) as threads:
        list(threads.map(write, range(FILES)))


def _measure(site: Site, root: str, files: str, cores: int) -> dict[str, Any]:
    options, tasks = site.options, site.tasks()
    shards, towers = len(tasks.parameter), len(tasks.compute)
    ranker = Ranker(
        dataclasses.replace(options, shard_mb=options.shard_mb * FULL_SHARDS / shards), shards, examples=-1
    )
    write_files(files, ranker.clicks, options.seed)
    columns = {"ids": sw.data.vector(FEATURES, "int64"), "numbers": sw.data.vector(NUMBERS, "float32")}
    data = sw.data.parquet(
        ranker.graph,
        "clicks",
        files,
        columns | {"labels": "float32", "row": "int64"},
        towers * TOWER_EXAMPLES,
    )

    def tower() -> dict[str, sw.Tensor]:
        batch = cast("dict[str, sw.Tensor]", data.batch())
        return {"row": batch.pop("row"), "loss": ranker.tower(**batch)}

    step, rates, shares = site.session.compile(sw.replicate(tower, towers)(), placer=options.placer), [], []
    for _ in range(ROUNDS):
        with new_folder(root) as out:
            pids = site.processes()
            began, used = time.monotonic(), _processor_seconds(pids)
            found = sw.predict(step, data, out, in_flight=options.in_flight, progress=options.progress)
            seconds = time.monotonic() - began
            rates.append(round(found.rows / seconds))
            shares.append(round((_processor_seconds(pids) - used) / seconds / cores, 2) if pids else None)
            written = Folder(out).table()
    first = step.run()
    order = np.argsort(rows := written["row"].to_numpy())
    is_right = np.array_equal(rows[order], np.arange(data.rows))
    is_right = is_right and np.array_equal(written["loss"].to_numpy()[order][first["row"]], first["loss"])
    return {
        "benchmark": "predict",
        "examples_per_second": rates,
        "share_of_cores": shares,
        "verified": is_right,
    }


def _processor_seconds(pids: dict[int, str]) -> float:
    fields = (Path(f"/proc/{it}/stat").read_text().rpartition(")")[2].split() for it in pids)
    return sum(int(it[11]) + int(it[12]) for it in fields) / os.sysconf("SC_CLK_TCK")
