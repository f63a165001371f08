"""Finds the units of durations, which Parquet stores as plain integers.

Only the Arrow schema that a writer leaves in the footer has them. That is a FlatBuffer, of which three kinds
of table are read here, since the client need not have pyarrow.
"""

from __future__ import annotations

import base64
import itertools
import struct
from collections.abc import Iterator

UNITS = ("s", "ms", "us", "ns")
_DURATION = 18
_LISTS = {12, 16, 17, 21, 25, 26}
"""The types whose one child has no part in a column's name: the lists, and the map."""
_MOST_FIELDS = 1 << 17
"""More than a schema that the reader accepts can have. Offsets in a damaged one may lead anywhere."""


def units_in(arrow_schema: str | None) -> dict[str, str]:
    """By each duration's name as a column. A schema that cannot be read has none, as for any other reader."""
    try:
        message = base64.b64decode(arrow_schema or "")
        # A marker and a length come first, or in old files only the length.
        buffer = _Buffer(message[8 if message.startswith(b"\xff" * 4) else 4 :])
        schema = buffer.child(buffer.follow(0), 2)
        fields = itertools.islice(buffer.fields(schema, 1, "", is_named=True), _MOST_FIELDS)
        return {name: unit for name, unit in fields if unit}
    except (ValueError, IndexError, RecursionError, struct.error):
        return {}


class _Buffer:
    def __init__(self, contents: bytes) -> None:
        self._contents = contents

    def fields(self, table: int, slot: int, above: str, is_named: bool) -> Iterator[tuple[str, str | None]]:
        """Each field that the table lists in this slot, and each inside those, with any unit."""
        start = self.child(table, slot)
        for at in range(self._number("I", start) if start else 0):
            field = self.follow(start + 4 + 4 * at)
            name, kind = above + self._text(self.child(field, 0)) * is_named, self._scalar("B", field, 2, 0)
            yield name, UNITS[self._scalar("h", self.child(field, 3), 0, 1)] if kind == _DURATION else None
            yield from self.fields(field, 5, name if kind in _LISTS else f"{name}.", kind not in _LISTS)

    def follow(self, at: int) -> int:
        return at + self._number("I", at)

    def child(self, table: int, slot: int) -> int:
        """Where the table, list or text in this slot is, or 0."""
        return (at := self._slot(table, slot)) and self.follow(at)

    def _slot(self, table: int, slot: int) -> int:
        slots = table - self._number("i", table)
        offset = self._number("H", slots + 4 + 2 * slot) if 4 + 2 * slot < self._number("H", slots) else 0
        return offset and table + offset

    def _scalar(self, code: str, table: int, slot: int, default: int) -> int:
        return self._number(code, at) if (at := self._slot(table, slot)) else default

    def _text(self, at: int) -> str:
        return self._contents[at + 4 : at + 4 + self._number("I", at)].decode() if at else ""

    def _number(self, code: str, at: int) -> int:
        return int(struct.unpack_from(f"<{code}", self._contents, at)[0])
