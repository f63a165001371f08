"""A folder of numbered shipments, each of which is an export or a delta from the one before."""

from __future__ import annotations

import itertools
import os
import re
from collections.abc import Sequence
from dataclasses import KW_ONLY, dataclass
from typing import Any

from stepwise import _core, serving
from stepwise.errors import InvalidRequest, Unavailable

_INDEX = re.compile(r"(\d{10})/index\.json")


@dataclass(frozen=True)
class Publication:
    """Where `sw.fit` ships its saves, and what of them. `sw.serving.export` describes the last four fields.

    The shipments are `FOLDER/0000000000`, `FOLDER/0000000001` and so on. The first is a whole export, and so
    is any whose workspace or options are not those of the one before. The others are deltas.
    """

    folder: serving.Location
    """A folder or an `s3://` URL."""
    _: KW_ONLY
    store: serving.Location | None = None
    """The cluster's checkpoint store, which this process must be able to read. Only operators may omit it."""
    variables: Sequence[str] | str | None = None
    weights_only: bool = True
    dtype: Any = "float32"
    file_bytes: int | None = None

    def shipments(self, after: str | None = None) -> list[str]:
        """The finished shipments that follow one of them, in order; or else all from the last whole one on.

        A server calls it again and again with the last that it has read, which costs one look at each time.
        """
        if after is not None:
            later = itertools.count(int(after.removesuffix(self._parts()[1]).rstrip("/")[-10:]) + 1)
            return [self._place(it) for it in itertools.takewhile(self._describe, later)]
        numbers = self._numbers()
        for at in reversed(range(len(numbers))):
            if at + 1 < len(numbers) and numbers[at] + 1 != numbers[at + 1]:
                break
            if (found := self._describe(numbers[at])) and found.since is None:
                return [self._place(it) for it in numbers[at:]]
        if numbers:
            raise InvalidRequest(f"{self._parts()[0]} no longer has the export that its deltas lead on from")
        return []

    def _parts(self) -> tuple[str, str]:
        """The folder, and any settings of its bucket."""
        text = os.fspath(self.folder)
        if not text.startswith("s3://"):
            return os.path.abspath(text), ""
        folder, mark, query = text.partition("?")
        return folder.rstrip("/"), mark + query

    def _place(self, number: int) -> str:
        folder, query = self._parts()
        return f"{folder}/{number:010}{query}"

    def _describe(self, number: int) -> serving.Export | None:
        """None unless it is finished."""
        try:
            return serving.describe(self._place(number))
        except InvalidRequest as error:
            if "has no index.json" not in str(error):
                raise
            return None

    def _numbers(self) -> list[int]:
        """Those of all the finished shipments. This lists the folder."""
        folder, query = self._parts()
        bucket = re.match(r"s3://[^/]+", folder)
        if not bucket and not os.path.exists(folder):
            return []
        try:
            names = _core.Files([bucket[0] + query] if bucket else []).list(folder, 2**62)
        except TimeoutError as error:
            raise Unavailable(str(error)) from None
        if names is None:
            raise InvalidRequest(f"{folder} is a file, and shipments need a folder")
        return sorted(int(found[1]) for it in names if (found := _INDEX.fullmatch(it)))
