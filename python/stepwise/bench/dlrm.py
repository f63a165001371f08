"""Ranking models with many tables and bags of ids, read from Parquet: MLPerf's DLRM-DCNv2, and another."""

from __future__ import annotations

import itertools
import math
import os
import zlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, NamedTuple

import numpy as np

import stepwise as sw
from stepwise.bench import files
from stepwise.bench.job import Client, Tasks
from stepwise.bench.options import TASKS_PER_MACHINE, Options

NUMBERS = 13
RATE = 0.01
INITIAL_ACCUMULATOR = 0.1
ZIPF = 1.1
LEAST_SHARD_BYTES, MOST_SHARD_BYTES = 64 << 20, 1 << 30
"""A table is divided among one machine's tasks as long as its shards are of about these sizes."""
PARAMETER_MACHINES = 10
"""Each part of a table has a shard for each task of one of so many machines."""
FILES = 16
FEWEST_BATCHES, MOST_BATCHES, STORED_IDS = 16, 128, 2**25
"""The files hold about so many ids, within those bounds, and are read over and over, shuffled each time."""
SCATTER = 2_654_435_761
"""A prime, by which ranks are multiplied so that the busy rows lie apart."""


class Table(NamedTuple):
    rows: int
    width: int
    bag: int
    """The ids in an example; or if it `is_ragged`, their mean."""
    is_ragged: bool = False
    parts: int = 1

    def shards(self, options: Options, tasks: Tasks) -> int:
        most, fewest = (
            math.ceil(4 * self.rows * self.width / it) for it in (LEAST_SHARD_BYTES, MOST_SHARD_BYTES)
        )
        if not options.parts:
            return min(max(TASKS_PER_MACHINE, fewest), most, len(tasks.parameter))
        on_a_machine = math.ceil(len(tasks.parameter) / PARAMETER_MACHINES)
        return self.parts * on_a_machine if self.parts > 1 else min(most, on_a_machine)


class Shape(NamedTuple):
    tables: list[Table]
    bottom: list[int]
    """The widths of the layers over an example's numbers."""
    cross: list[int]
    """The rank of each cross layer."""
    top: list[int]


def dlrm_shape(options: Options) -> Shape:
    large = 40_000_000
    rows = [large, 39_060, 17_295, 7_424, 20_265, 3, 7_122, 1_543, 63, large, 3_067_956, 405_282, 10, 2_209]
    rows += [11_938, 155, 4, 976, 14, large, large, large, 590_152, 12_973, 108, 36]
    bags = [3, 2, 1, 2, 6, 1, 1, 1, 1, 7, 3, 8, 1, 6, 9, 5, 1, 1, 1, 12, 100, 27, 10, 3, 1, 1]
    each = [Table(min(count, options.most_rows), 128, bag) for count, bag in zip(rows, bags, strict=True)]
    # The busiest table has four parts, which then share their machines with those of the idlest.
    each = [
        it._replace(parts=4 if it.bag in (3, 100) else 2) if count == large and options.parts else it
        for count, it in zip(rows, each, strict=True)
    ]
    return Shape(each, [512, 256, 128], [512] * 3, [1024, 1024, 512, 256, 1])


def tables_shape(options: Options) -> Shape:
    """Half of the tables have one id an example, and the others ragged bags."""
    kinds = zip(
        itertools.cycle([100, 1_000, 5_000, 20_000, 100_000]),
        itertools.cycle([16, 32, 64]),
        itertools.cycle([1, 2, 1, 4, 1, 8, 1, 20]),
    )
    each = (Table(min(rows, options.most_rows), width, bag, bag > 1) for rows, width, bag in kinds)
    return Shape(list(itertools.islice(each, options.tables)), [64], [], [128, 64, 1])


SHAPES = {"dlrm": dlrm_shape, "tables": tables_shape}


def dlrm(options: Options, tasks: Tasks) -> list[Client]:
    """MLPerf's DLRM-DCNv2: 26 tables, 214 ids an example and 16 million dense weights."""
    return [Ranker(dlrm_shape(options), options, tasks).client()]


def tables(options: Options, tasks: Tasks) -> list[Client]:
    """A small network over hundreds of tables."""
    return [Ranker(tables_shape(options), options, tasks).client()]


def box_size() -> tuple[int, int, int]:
    """The parameter tasks, compute tasks and machines that a job for one box starts unless it is told."""
    cores = len(os.sched_getaffinity(0))
    return cores, cores, 1


def examples(shape: Shape, count: int, random: np.random.Generator) -> dict[str, files.Values]:
    """Ranks follow a power law, and the label depends on the numbers and on the first table's ids."""
    numbers = random.standard_normal((count, NUMBERS), np.float32)
    columns: dict[str, files.Values] = {"numbers": numbers}
    for number, table in enumerate(shape.tables):
        lengths = random.poisson(table.bag, count) if table.is_ragged else np.full(count, table.bag)
        tail = (table.rows + 1.0) ** (1 - ZIPF)
        ranks = (random.uniform(tail, 1, lengths.sum()) ** (1 / (1 - ZIPF))).astype(np.int64)
        ids = (ranks * SCATTER % table.rows).astype(np.int32)
        columns[f"ids{number}"] = (ids, lengths) if table.is_ragged else ids.reshape(count, table.bag)
        if number == 0:
            odds = numbers[:, :3].sum(1) + 2.0 * (ids[:: table.bag] % 2) - 2
    return columns | {"labels": (random.logistic(size=count) < odds).astype(np.float32)}


def write_files(shape: Shape, batch_size: int, options: Options) -> Path:
    """Writes the files that are not there yet. They are the same on every machine, to their dates."""
    assert options.input_folder is not None, "Parquet input needs a folder"
    content = repr(([it[:4] for it in shape.tables], batch_size, options.seed))
    folder = Path(options.input_folder, f"{options.name}-{zlib.crc32(content.encode()):08x}")
    folder.mkdir(parents=True, exist_ok=True)
    batches = STORED_IDS // (batch_size * sum(it.bag for it in shape.tables))
    rows = min(max(batches, FEWEST_BATCHES), MOST_BATCHES) // FILES * batch_size

    def write(file: int) -> None:
        if not (path := folder / f"{file:03}.parquet").exists():
            random, unfinished = np.random.default_rng([options.seed, file]), path.with_suffix(".tmp")
            files.write_examples(unfinished, examples(shape, rows, random))
            os.utime(unfinished, (0, 0))
            unfinished.rename(path)

    with ThreadPoolExecutor(8) as threads:
        list(threads.map(write, range(FILES)))
    return folder


def write_input(options: Options) -> dict[str, Any]:
    """Writes one machine's copy of the files, for a cluster that shares no folder."""
    if options.name not in SHAPES or not (options.input_folder and options.compute_tasks):
        raise sw.InvalidRequest(
            "--write-input is for dlrm and tables, and needs --input-folder and --compute-tasks"
        )
    folder = write_files(SHAPES[options.name](options), options.compute_tasks * options.examples, options)
    return {"folder": str(folder), "verified": None}


def dataset(graph: sw.Graph, shape: Shape, batch_size: int, options: Options) -> sw.data.Dataset:
    """Writes the files, and opens them."""
    folder = write_files(shape, batch_size, options)
    columns = {"numbers": sw.data.vector(NUMBERS, "float32"), "labels": "float32"} | {
        f"ids{at}": sw.data.bag("int32") if it.is_ragged else sw.data.vector(it.bag, "int32")
        for at, it in enumerate(shape.tables)
    }
    order: dict[str, Any] = {"seed": options.seed, "epochs": None, "window": files.WINDOW_ROWS}
    return sw.data.parquet(graph, "clicks0", folder, columns, batch_size, files_expire=True, **order)


def updates(graph: sw.Graph, loss: sw.Tensor, sparse: list[sw.Variable]) -> list[sw.Update]:
    """Adagrad, which is row-wise for the `sparse` variables."""
    names = {it.name for it in sparse}
    dense = [it for it in graph.variables.values() if it.trainable and it.name not in names]
    return [
        sw.optim.Adagrad(RATE, INITIAL_ACCUMULATOR).minimize(loss, dense),
        sw.optim.RowAdagrad(RATE, INITIAL_ACCUMULATOR).minimize(loss, sparse),
    ]


class Ranker:
    """A model of some shape with its dataset, in a graph of its own. It has a tower for each compute task."""

    def __init__(self, shape: Shape, options: Options, tasks: Tasks) -> None:
        self.graph, self.towers = sw.Graph(copies=options.copy_count), len(tasks.compute)
        self.batch_size, self.transfer_dtype = self.towers * options.examples, options.transfer_dtype
        self.data = dataset(self.graph, shape, self.batch_size, options)
        seeds = itertools.count(options.seed << 16)

        def table(name: str, it: Table) -> sw.layers.EmbeddingBag:
            init = sw.init.uniform(-0.01, 0.01, seed=next(seeds))
            return sw.layers.EmbeddingBag(
                self.graph,
                name,
                it.rows,
                it.width,
                shards=it.shards(options, tasks),
                parts=it.parts,
                init=init,
            )

        def linear(name: str, inputs: int, outputs: int, bias: bool = True) -> sw.layers.Linear:
            init = sw.init.glorot_uniform(seed=next(seeds))
            return sw.layers.Linear(self.graph, name, inputs, outputs, bias=bias, init=init)

        def network(name: str, widths: list[int]) -> list[sw.layers.Linear]:
            return [linear(f"{name}{at}", *pair) for at, pair in enumerate(itertools.pairwise(widths))]

        width = shape.bottom[-1] + sum(it.width for it in shape.tables)
        self.tables = [table(f"table{at}", it) for at, it in enumerate(shape.tables)]
        self.bottom, self.top = (
            network("bottom", [NUMBERS, *shape.bottom]),
            network("top", [width, *shape.top]),
        )
        self.cross = [
            (linear(f"down{at}", width, rank, bias=False), linear(f"up{at}", rank, width))
            for at, rank in enumerate(shape.cross)
        ]

    def client(self) -> Client:
        loss = sw.replicate(self.tower, self.towers, transfer_dtype=self.transfer_dtype)().mean()
        sparse = [table.weight for table in self.tables]
        return Client({"loss": loss}, updates(self.graph, loss, sparse), examples=self.batch_size)

    def tower(self) -> sw.Tensor:
        """The loss of each of one tower's examples."""
        batch: dict[str, Any] = self.data.batch()
        x = batch["numbers"]
        for layer in self.bottom:
            x = sw.nn.relu(layer(x))
        bags = ((table, batch[f"ids{at}"]) for at, table in enumerate(self.tables))
        pooled = [table(*ids) if isinstance(ids, sw.data.Bag) else table(ids) for table, ids in bags]
        x = first = sw.concatenate([x, *pooled], axis=1)
        for down, up in self.cross:
            x = first * up(down(x)) + x
        for layer in self.top[:-1]:
            x = sw.nn.relu(layer(x))
        return sw.nn.sigmoid_cross_entropy(self.top[-1](x).ravel(), batch["labels"])
