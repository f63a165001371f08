"""Larkspur's examples as Parquet files, for `--input parquet`."""

from __future__ import annotations

import contextlib
import dataclasses
import math
import tempfile
from collections.abc import Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any, cast

import numpy as np

import stepwise as sw
from stepwise.bench.clicks import Clicks
from stepwise.bench.options import Options

FILES = 16
BATCHES_A_FILE = 32
ROW_GROUP_ROWS = 65_536
WINDOW_ROWS = 4096

Values = np.ndarray | tuple[np.ndarray, np.ndarray]
"""A row for each example, or the ids of ragged bags and their lengths."""


@contextlib.contextmanager
def with_folder(options: Options) -> Iterator[Options]:
    """The options, with `input_folder` naming a new, temporary folder for any files that are not kept."""
    if options.input != "parquet" or (options.keep_input and options.input_folder):
        yield options
        return
    if options.connect and not options.input_folder:
        raise sw.InvalidRequest("give --input-folder: a folder that the cluster shares and may read")
    with tempfile.TemporaryDirectory(prefix="stepwise-", dir=options.input_folder) as folder:
        yield dataclasses.replace(options, input_folder=folder)


class ClickFiles:
    """Writes 512 batches as pyarrow does by default, and reads them over and over, shuffled each time."""

    def __init__(
        self, graph: sw.Graph, clicks: Clicks, batch_size: int, options: Options, client: int
    ) -> None:
        assert options.input_folder is not None, "Parquet input needs a folder"
        folder = Path(options.input_folder, str(client))
        folder.mkdir()

        def write(file: int) -> None:
            examples = clicks.feeds(BATCHES_A_FILE * batch_size, options.seed, client, file)
            write_examples(folder / f"{file:03}.parquet", examples)

        with ThreadPoolExecutor(4) as threads:
            list(threads.map(write, range(FILES)))
        like = clicks.feeds(1, 0)
        self._shapes = {name: array.shape[1:] for name, array in like.items()}
        columns = {
            name: sw.data.vector(math.prod(shape), like[name].dtype) if shape else like[name].dtype
            for name, shape in self._shapes.items()
        }
        self._dataset = sw.data.parquet(
            graph,
            f"clicks{client}",
            folder,
            columns,
            batch_size,
            seed=options.seed,
            epochs=None,
            window=WINDOW_ROWS,
            files_expire=True,
        )

    def examples(self) -> dict[str, sw.Tensor]:
        """A tower's share of the batch."""
        # No column is a bag, so none is ragged.
        batch = cast("dict[str, sw.Tensor]", self._dataset.batch())
        return {name: x.reshape(len(x), *self._shapes[name]) for name, x in batch.items()}


def write_examples(path: Path, examples: Mapping[str, Values]) -> None:
    table = as_table(examples)
    import pyarrow.parquet as pq

    pq.write_table(table, path, row_group_size=ROW_GROUP_ROWS)


def as_table(examples: Mapping[str, Values]) -> Any:
    try:
        import pyarrow as pa
    except ImportError:
        raise sw.InvalidRequest("writing the input needs pyarrow: install `stepwise[bench]`") from None

    def column(values: Values) -> Any:
        if isinstance(values, tuple):
            return pa.ListArray.from_arrays(np.append(0, values[1].cumsum()), values[0])
        return (
            pa.FixedSizeListArray.from_arrays(values.ravel(), values[0].size) if values.ndim > 1 else values
        )

    return pa.table({name: column(values) for name, values in examples.items()})
