"""Exports of checkpoints for serving, and deltas with only the rows that have changed. None needs a cluster.

sw.serving.export(store, "prod", "base/", "2027-01-03", weights_only=True)
sw.serving.export(store, "prod", "delta/", "2027-01-04", since="2027-01-03", weights_only=True)
sw.serving.apply("base/", "delta/")
"""

from __future__ import annotations

import collections
import contextlib
import json
import os
from collections.abc import Callable, Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any, NamedTuple

import numpy as np

from stepwise import _core
from stepwise._session.progress import files_bar
from stepwise._session.records import Checkpoint
from stepwise.errors import InvalidRequest

__all__ = ["Export", "ListedRows", "Rows", "Series", "apply", "check", "describe", "export", "load", "read"]

Location = str | os.PathLike[str]
FILES_AT_ONCE = 8
"""How many files `sw.serving.load` reads at once."""


@dataclass(frozen=True)
class Export:
    """An export or a delta that has been written."""

    workspace: str
    checkpoint: str
    """The id of the checkpoint that it is of, or that it leads to."""
    step: int
    since: str | None
    """For a delta, the id of the checkpoint that it starts from."""
    files: int
    rows: int
    bytes: int
    shapes: dict[str, tuple[int, ...]]
    """Every variable that is exported of `checkpoint`, whether or not it has changed."""
    dropped: tuple[str, ...]
    """For a delta, the variables that its base has and `checkpoint` lacks."""
    digest: str
    """Tells the values of `checkpoint` from any others. An id does not, since every store has the same."""
    since_digest: str | None
    """For a delta, the digest of the export that it applies to."""
    dtypes: dict[str, str]
    """The type in which each variable of `shapes` is exported."""


class Rows(NamedTuple):
    """Some rows of one variable. `value[ids] = rows` puts them in, with NumPy or PyTorch."""

    name: str
    ids: np.ndarray | tuple[()]
    """They ascend. For a scalar it is `()`."""
    rows: np.ndarray


@dataclass
class ListedRows:
    """A variable of a table by key of over 2**26 rows, of which only the written rows are exported.

    Index it and assign to it with row numbers, as an array.
    """

    shape: tuple[int, ...]
    ids: np.ndarray
    """They ascend."""
    rows: np.ndarray
    fill: Any = 0
    """What any other row is made of: the number that the variable began as, or else zero."""

    def __len__(self) -> int:
        return self.shape[0]

    def _checked(self, ids: Any) -> np.ndarray:
        ids = np.asarray(range(len(self))[ids] if isinstance(ids, slice) else ids)
        if ids.size and not (ids.dtype.kind in "iu" and ids.min() >= -len(self) and ids.max() < len(self)):
            raise IndexError(f"it takes a slice, or the numbers of some of its {len(self)} rows")
        return ids.astype(np.int64) % len(self)

    def __array__(self, *_: Any, **__: Any) -> np.ndarray:
        raise TypeError(f"it has {len(self)} rows, of which only `ids` are stored: index it instead")

    def __getitem__(self, index: Any) -> np.ndarray:
        ids, *columns = index if isinstance(index, tuple) else (index,)
        ids = self._checked(ids)
        found = np.full((*ids.shape, *self.shape[1:]), self.fill, self.rows.dtype)
        places = np.asarray(self.ids.searchsorted(ids))
        is_listed = self.ids.searchsorted(ids, "right") > places
        found[is_listed] = self.rows[places[is_listed]]
        return found[(slice(None),) * ids.ndim + tuple(columns)]

    def __setitem__(self, ids: Any, rows: Any) -> None:
        ids = self._checked(ids)
        rows = np.broadcast_to(np.asarray(rows, self.rows.dtype), (*ids.shape, *self.shape[1:]))
        if len(new := np.unique(ids[self.ids.searchsorted(ids, "right") == self.ids.searchsorted(ids)])):
            places = self.ids.searchsorted(new)
            self.ids, self.rows = np.insert(self.ids, places, new), np.insert(self.rows, places, 0, 0)
        self.rows[self.ids.searchsorted(ids)] = rows


class Series:
    """Remembers 8 bytes of each row that was last exported with it, up to 1 GiB. It changes no export."""

    def __init__(self) -> None:
        self._shipped = _core.Shipped()

    def __repr__(self) -> str:
        return "Series()"


def export(
    store: Location,
    workspace: str,
    destination: Location,
    checkpoint: Checkpoint | str | None = None,
    *,
    since: Checkpoint | str | None = None,
    variables: Iterable[str] | str | None = None,
    weights_only: bool = False,
    dtype: Any = "float32",
    file_bytes: int | None = None,
    series: Series | None = None,
    progress: bool | None = None,
) -> Export:
    """Writes a checkpoint as safetensors files and an index, as `stepwise export` does.

    Args:
        store: The cluster's checkpoint store, such as `cluster.store`: a folder or an `s3://` URL.
        workspace: The workspace that has the checkpoint.
        destination: A folder or an `s3://` URL, which is new or empty. If it has this very export already,
            nothing is done.
        checkpoint: A checkpoint, or its id or name. By default it is the one last saved or restored.
        since: Another checkpoint, older or newer. Only the rows that differ from its are written. The
            remaining arguments must then be those with which it was exported.
        variables: Names, in which `*` and `?` are wildcards. By default all are exported.
        weights_only: Whether to leave out optimizer state, random counters and datasets' positions.
        dtype: What float32 variables become: "float32", "bfloat16" or "float16".
        file_bytes: About the most that one file takes. By default it is 64 MiB.
        series: One that the last export was given too. A delta from that then reads only the newer saves.
        progress: Whether to show a progress bar. By default it shows on a terminal.
    """
    patterns = [] if variables is None else [variables] if isinstance(variables, str) else list(variables)
    if variables is not None and not patterns:
        raise InvalidRequest("variables is empty, so there is nothing to export")
    with _shown("Exporting", progress) as show:
        _core.export_checkpoint(
            (os.fspath(store), workspace, os.fspath(destination)),
            (_id_of(checkpoint), _id_of(since)),
            ([getattr(it, "name", it) for it in patterns], weights_only),
            getattr(dtype, "__name__", str(dtype)).removeprefix("torch."),
            file_bytes,
            None if series is None else series._shipped,
            show,
        )
    return describe(destination)


def apply(base: Location, delta: Location, *, progress: bool | None = None) -> bool:
    """Changes the export in the folder `base` into the one that `delta` leads to, byte for byte.

    It returns False if that has been done already. Any other base raises `InvalidRequest`, and a damaged
    delta `CheckpointError`, with nothing changed. The files are changed in place, and the folder has no
    index meanwhile. If it is interrupted, apply the same delta again.
    """
    folder, name = os.path.split(os.path.abspath(base))
    if len(name) == 10 and name.isdigit() and os.path.dirname(os.path.abspath(delta)) == folder:
        raise InvalidRequest(
            f"{base} is a shipment that servers may be reading. Apply deltas to a copy of it"
        )
    with _shown("Applying", progress) as show:
        return _core.apply_delta(os.fspath(base), os.fspath(delta), show)


def describe(location: Location) -> Export:
    """What the export or the delta in a folder or a bucket is of."""
    shipment = _core.Shipment(os.fspath(location))
    index = json.loads(shipment.index())
    shapes, dtypes = _shapes_and_types(index["export"])
    dropped = tuple(index.get("delta", {}).get("dropped", ()))
    return Export(**json.loads(shipment.summary()), shapes=shapes, dropped=dropped, dtypes=dtypes)


def _shapes_and_types(export: dict[str, Any]) -> tuple[dict[str, tuple[int, ...]], dict[str, str]]:
    variables = export["variables"].items()
    return {name: tuple(it["shape"]) for name, it in variables}, {name: it["dtype"] for name, it in variables}


def read(location: Location, *, onto: Export | Location | None = None) -> Iterator[Rows]:
    """The rows of a delta or an export, a file at a time. A large variable comes in several lots.

    A delta needs `onto`: the export or the delta that you last read, as its location or as `describe` gave
    it. If this delta does not follow that one, `InvalidRequest` is raised before any row is given.

    NumPy has no bfloat16, so such values come as the float32 numbers that equal them.
    """
    shipment = _core.Shipment(os.fspath(location))
    index = json.loads(shipment.index())
    if "delta" in index:
        _check_base(index["delta"]["base"], onto)
    count = json.loads(shipment.summary())["files"]
    return (rows for position in range(count) for rows in _rows_in(shipment, index, position))


def load(location: Location) -> dict[str, Any]:
    """Every variable of a full export, whole: an array, or else `ListedRows`. Types are as in `read`."""
    shipment = _core.Shipment(os.fspath(location))
    if "delta" in (index := json.loads(shipment.index())):
        raise InvalidRequest("a delta has only some rows: use sw.serving.read, or apply it and load its base")
    export, counts, starts = index["export"], collections.Counter[str](), []
    for it in export.get("lists", ()):
        starts.append(counts[it["slice"]["variable"]])
        counts[it["slice"]["variable"]] += it["rows"]

    def room_for(name: str, shape: list[int], dtype: str, listed: bool = False, fill: str = "") -> Any:
        rows = np.empty([counts[name], *shape[1:]] if listed else shape, dtype.replace("bfloat16", "float32"))
        return (
            ListedRows(tuple(shape), np.empty(len(rows), np.int64), rows, _element(fill, dtype))
            if listed
            else rows
        )

    values = {name: room_for(name, **it) for name, it in export["variables"].items()}

    def load_file(position: int) -> None:
        for name, ids, rows in _rows_in(shipment, index, position):
            if isinstance(value := values[name], ListedRows):
                start = starts[position - len(export["files"])]
                value.ids[start : start + len(ids)], value.rows[start : start + len(ids)] = ids, rows
            else:
                value[slice(ids[0], ids[-1] + 1) if isinstance(ids, np.ndarray) and ids.size else ids] = rows

    with ThreadPoolExecutor(FILES_AT_ONCE) as pool:
        list(pool.map(load_file, range(len(export["files"]) + len(starts))))
    return values


def check(location: Location) -> None:
    """Raises `CheckpointError` unless every byte of an export or a delta is as it was written.

    `read` and `load` check what they give. This is for a server that opens the files by other means.
    """
    shipment = _core.Shipment(os.fspath(location))
    count = json.loads(shipment.summary())["files"]
    with ThreadPoolExecutor(FILES_AT_ONCE) as pool:
        list(pool.map(lambda position: len(shipment.read(position)), range(count)))


def _check_base(base: dict[str, Any], onto: Export | Location | None) -> None:
    if onto is None:
        raise InvalidRequest(
            "a delta's rows are right only on its own base, so pass onto=, the export or delta that you hold"
        )
    held = onto if isinstance(onto, Export) else describe(onto)
    # The digests of format 1 are the first halves of later ones.
    if not held.digest.startswith(base["digest"]) and not base["digest"].startswith(held.digest):
        raise InvalidRequest(
            f"the delta starts from the checkpoint {base['checkpoint']} of '{base['workspace']}', which is "
            f"not the {held.checkpoint} of '{held.workspace}' that you hold"
        )
    if (held.shapes, held.dtypes) != _shapes_and_types(base):
        raise InvalidRequest("the delta was exported with other variables or types than those that you hold")


def _rows_in(shipment: _core.Shipment, index: dict[str, Any], position: int) -> Iterator[Rows]:
    export, own = index["export"], index.get("delta", index["export"])
    if is_list := position >= len(own["files"]):
        slices = [own["lists"][position - len(own["files"])]["slice"]]
    else:
        slices = export["files"][own["files"][position].get("target", position)]["slices"]
    has_ids = is_list or "delta" in index
    tensors = _tensors(shipment.read(position))
    for part in slices:
        name, variable = part["variable"], export["variables"][part["variable"]]
        if is_list and (gone := tensors.get(f"{name}.gone")) is not None:
            ids, fill = gone.view(np.int64), _element(variable.get("fill", ""), variable["dtype"])
            yield Rows(name, ids, np.full((len(ids), *variable["shape"][1:]), fill))
        if (data := tensors.get(f"{name}.rows" if has_ids else name)) is None:
            continue
        rows, shape = _values(data, variable["dtype"]), variable["shape"]
        listed = tensors.get(f"{name}.ids") if has_ids else None
        ids = (
            np.arange(part["rows"]["start"], part["rows"]["end"]) if listed is None else listed.view(np.int64)
        )
        yield (
            Rows(name, ids, rows.reshape(len(ids), *shape[1:])) if shape else Rows(name, (), rows.reshape(()))
        )


def _tensors(file: np.ndarray) -> dict[str, np.ndarray]:
    """The bytes of each tensor in a safetensors file."""
    start = 8 + int.from_bytes(file[:8].tobytes(), "little")
    entries = json.loads(file[8:start].tobytes())
    del entries["__metadata__"]
    return {name: file[start:][slice(*it["data_offsets"])] for name, it in entries.items()}


def _values(data: np.ndarray, dtype: str) -> np.ndarray:
    if dtype == "bfloat16":
        return np.left_shift(data.view(np.uint16), 16, dtype=np.uint32).view(np.float32)
    return data.view(dtype)


def _element(fill: str, dtype: str) -> Any:
    return _values(np.frombuffer(bytes.fromhex(fill).ljust(8, b"\0"), np.uint8), dtype)[0]


def _id_of(checkpoint: Checkpoint | str | None) -> str | None:
    return checkpoint.id if isinstance(checkpoint, Checkpoint) else checkpoint


@contextlib.contextmanager
def _shown(verb: str, progress: bool | None) -> Iterator[Callable[[int, int], None]]:
    with files_bar(verb, progress) as bar:

        def show(done: int, total: int) -> None:
            bar.total = total
            bar.update(done - bar.n)

        yield show
