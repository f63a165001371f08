"""How each column of a dataset is to be read."""

from __future__ import annotations

import dataclasses
import re
from typing import Any, Literal

import numpy as np

from stepwise import _core
from stepwise._graph import dtypes
from stepwise._graph.arguments import as_int
from stepwise._graph.origin import graph_error
from stepwise._graph.replicas import Ragged

_INTEGERS = range(-(2**63), 2**64)
_INTEGER = re.compile(rb"0|-?[1-9][0-9]{0,19}")
_NANOSECONDS = {
    "ns": 1,
    "us": 10**3,
    "ms": 10**6,
    "s": 10**9,
    "m": 60 * 10**9,
    "h": 3600 * 10**9,
    "D": 86_400 * 10**9,
}


@dataclasses.dataclass(frozen=True)
class Column:
    """How to read one column. Make one with `column`, `hashed`, `key`, `time` or the like."""

    dtype: np.dtype
    length: int | Literal["any"] | None = None
    """How many values a row holds, if it holds a list."""
    buckets: int | None = None
    default: float | None = None
    padding: tuple[float, bool, bool] | None = None
    """The fill, whether a long list keeps its last values, and whether the fill goes in front."""
    reserve: int = 0
    ids: Literal["integer", "text"] | None = None
    is_key: bool = False
    unit: str | None = None
    source: str | None = None
    optional: bool = False
    is_partition: bool = False

    def _encode(self, name: str) -> dict[str, Any]:
        named: dict[int | str | None, str] = {None: "scalar", "any": "bag"}
        cell: str | dict[str, Any] = named.get(self.length, {"vector": self.length})
        if self.padding is not None:
            fill, keeps_last, fills_front = self.padding
            sides = {"keeps_last": keeps_last, "fills_front": fills_front}
            cell = {"padded": {"length": self.length, "fill": self._bits(fill), **sides}}
        return {
            "name": (self.source or name) + "=" * self.is_partition,
            "dtype": self.dtype.name,
            "cell": cell,
            "reading": self._reading(),
            "default": None if self.default is None else self._bits(self.default),
        }

    def _reading(self) -> str | dict[str, Any]:
        if self.buckets is None:
            return "key" if self.is_key else {"time": _NANOSECONDS[self.unit]} if self.unit else "number"
        if self.reserve or self.ids:
            return {"ids": {"first": self.reserve, "count": self.buckets - self.reserve, "form": self.ids}}
        return {"hashed": self.buckets}

    def _bits(self, value: float) -> int:
        return int.from_bytes(np.array(value, self.dtype).tobytes(), "little")

    def _may_vary(self) -> bool:
        """Whether it is a list of any length, which is empty if it is null."""
        return self.length == "any" or self.padding is not None


Bag = Ragged
"""What a column of lists is read as."""


def column(
    dtype: Any, *, default: float | None = None, source: str | None = None, optional: bool = False
) -> Column:
    """Numbers or booleans, converted to `dtype`.

    Args:
        dtype: The type of the tensor.
        default: Stands for a null, and for the column in files that lack it. Without one, both are errors.
        source: The column's name in the files, if that is not its name in the batch.
        optional: Whether all of the files may lack it.
    """
    dtype = dtypes.as_dtype(dtype, "column")
    if source is not None and not (isinstance(source, str) and source):
        raise graph_error("column", f"source is the name of a column, not {source!r}")
    try:
        default = None if default is None else dtypes.to_array(default, dtype).item()
    except ValueError as error:
        raise graph_error("column", f"bad default: {error}") from None
    return Column(dtype, default=default, source=source, optional=bool(optional))


def hashed(
    buckets: int,
    *,
    default: int | None = None,
    reserve: int = 0,
    ids: Literal["integer", "text"] | None = None,
    source: str | None = None,
    optional: bool = False,
) -> Column:
    """Strings or integers, each hashed to an int64 id below `buckets`.

    Args:
        buckets: How many ids there are, with those that are reserved.
        default: The id of a null. It is 0 if any are reserved.
        reserve: Nothing is hashed to an id below this, so those are left for padding and nulls.
        ids: `42` and `"42"` hash differently, so files that have both are refused. With `"integer"` both are
            hashed as `42`, and with `"text"` as `"42"`. Choose the one that the model was trained with.
        source: As for `column`.
        optional: As for `column`.
    """
    buckets = as_int(buckets, "hashed", "buckets", range(1, 2**63))
    reserve = as_int(reserve, "hashed", "reserve", range(buckets))
    if ids not in (None, "integer", "text"):
        raise graph_error("hashed", f"ids is 'integer' or 'text', not {ids!r}")
    default = 0 if reserve and default is None else default
    plain = column("int64", default=default, source=source, optional=optional)
    return dataclasses.replace(plain, buckets=buckets, reserve=reserve, ids=ids)


def key(*, default: int | None = None, source: str | None = None, optional: bool = False) -> Column:
    """Strings or integers, each as an int64 key of a table that has no collisions. See `key_ids`."""
    return dataclasses.replace(
        column("int64", default=default, source=source, optional=optional), is_key=True
    )


def time(
    unit: str, *, default: int | None = None, source: str | None = None, optional: bool = False
) -> Column:
    """Times or dates, as int64 counts of `unit` since 1970 that are rounded down, whatever each file has.

    The unit is `"D"`, `"h"`, `"m"`, `"s"`, `"ms"`, `"us"` or `"ns"`. A time with no zone is taken as UTC.
    """
    if unit not in _NANOSECONDS:
        raise graph_error("time", f"the unit is one of {', '.join(_NANOSECONDS)}, not {unit!r}")
    return dataclasses.replace(column("int64", default=default, source=source, optional=optional), unit=unit)


def partition(of: Column | Any, *, source: str | None = None) -> Column:
    """The value in a folder's name, such as `hour=3`, even if the files have a column of that name too.

    `of` is a dtype, or a `column`, `hashed`, `key` or `time`.
    """
    value = _element(of, "partition", source, False)
    return dataclasses.replace(value, is_partition=True)


def vector(length: int, of: Column | Any, *, source: str | None = None, optional: bool = False) -> Column:
    """Lists that all have this length, as the rows of a matrix. A null list is one of nulls.

    `of` is a dtype, or a `column`, `hashed`, `key` or `time`.
    """
    length = as_int(length, "vector", "the length", range(2**32))
    return dataclasses.replace(_element(of, "vector", source, optional), length=length)


def padded(
    length: int,
    of: Column | Any,
    *,
    fill: float = 0,
    keep: Literal["first", "last"] = "last",
    side: Literal["left", "right"] = "right",
    source: str | None = None,
    optional: bool = False,
) -> Column:
    """Lists of any length, such as histories, cut or padded to be the rows of a matrix. A null list is empty.

    A long list keeps its `"last"` or `"first"` values. A short one gets `fill` on that `side`.
    """
    if keep not in ("first", "last") or side not in ("left", "right"):
        raise graph_error(
            "padded", f"keep is 'first' or 'last' and side is 'left' or 'right', not {keep!r} and {side!r}"
        )
    listed = vector(
        as_int(length, "padded", "the length", range(2**32)), of, source=source, optional=optional
    )
    try:
        fill = dtypes.to_array(fill, listed.dtype).item()
    except ValueError as error:
        raise graph_error("padded", f"bad fill: {error}") from None
    return dataclasses.replace(listed, padding=(fill, keep == "last", side == "left"))


def bag(of: Column | Any, *, source: str | None = None, optional: bool = False) -> Column:
    """Lists of any length, as a `Bag`. A null list is empty, and so is an `optional` one that a file lacks.

    `of` is a dtype, or a `column`, `hashed`, `key` or `time`.
    """
    return dataclasses.replace(_element(of, "bag", source, optional), length="any")


def _element(of: Column | Any, operation: str, source: str | None, optional: bool) -> Column:
    element = of if isinstance(of, Column) else column(of)
    if element.length is not None:
        raise graph_error(operation, "lists of lists cannot be read")
    source = column(element.dtype, source=source).source or element.source
    return dataclasses.replace(element, source=source, optional=bool(optional) or element.optional)


def hash_ids(
    values: Any, buckets: int, *, reserve: int = 0, ids: Literal["integer", "text"] | None = None
) -> np.ndarray:
    """The ids that `hashed` gives these strings or integers, for feeding or serving the trained model.

    An id is the XXH3-64 hash of a string's UTF-8, or of an integer's 8 little-endian bytes, modulo `buckets`.
    With `reserve` it is that plus the hash modulo `buckets - reserve`.
    """

    def encoded(value: bytes | int) -> bytes:
        if isinstance(value, int):
            return str(value).encode() if ids == "text" else (value % 2**64).to_bytes(8, "little")
        is_integer = ids == "integer" and _INTEGER.fullmatch(value) and int(value) in _INTEGERS
        return encoded(int(value)) if is_integer else value

    kind, values = hashed(buckets, reserve=reserve, ids=ids), np.asarray(values, object)
    hashes = _core.hashes_of([encoded(_id(value, "hash_ids")) for value in values.flat])
    found = np.array(hashes, np.uint64) % np.uint64(int(buckets) - kind.reserve)
    return (found.astype(np.int64) + kind.reserve).reshape(values.shape)


def key_ids(values: Any) -> np.ndarray:
    """The keys that `key` gives these strings or integers, for feeding or serving the trained model.

    An integer's key is its 64 bits, and so is that of text which spells it as Python does: `"42"`, but not
    `"042"`. Any other text's is the XXH3-64 hash of its UTF-8.
    """
    values = np.asarray(values, object)
    ids = (_id(value, "key_ids") for value in values.flat)
    keys = _core.keys_of([it if isinstance(it, bytes) else str(it).encode() for it in ids])
    return np.array(keys, np.int64).reshape(values.shape)


def _id(value: Any, operation: str) -> bytes | int:
    if isinstance(value, str | bytes):
        return value.encode() if isinstance(value, str) else value
    return as_int(value, operation, "a value", _INTEGERS)
