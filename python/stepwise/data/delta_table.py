"""Reads the log of a Delta Lake table.

The `deltalake` package gives its versions and their files. It does not tell what one commit did, and listing
the files at each would cost more as the table grows, so a commit is read as the JSON lines that it is.
"""

from __future__ import annotations

import contextlib
import functools
import json
import re
from collections.abc import Iterable, Iterator, Mapping
from typing import Any, NamedTuple
from urllib.parse import parse_qsl, unquote

from stepwise import _core
from stepwise.data.columns import Column
from stepwise.data.listing import BadFiles, Listing, Place, split

_HONOURED = {"columnMapping", "timestampNtz", "v2Checkpoint", "vacuumProtocolCheck"}
"""The features for readers that leave a file's rows as they are. Column mapping does so while it is off."""
_LATEST_READER = 3
_NULL_PARTITIONS = "", "__HIVE_DEFAULT_PARTITION__"


class Commit(NamedTuple):
    text: bytes
    added: list[str]
    """The files that it says have changed the table's rows. Those of a compaction have not."""
    removes_rows: bool
    operation: str


class DeltaTable:
    """Each call may raise `TimeoutError`, and be made again; or `OSError` or `BadFiles`."""

    def __init__(self, location: Any, columns: Mapping[str, Column]) -> None:
        bucket, path, query = split(location)
        self.place = Place(_core.Files([bucket + query] if bucket else []), bucket + path, bucket, ())
        _core.Files.remember([bucket + path + query] if bucket else [])
        self._settings = dict(parse_qsl(query[1:]))
        if self._settings.get("endpoint", "").startswith("http://"):
            self._settings["allow_http"] = "true"
        self._read = {(it.source or name).lower() for name, it in columns.items()}

    def head(self) -> tuple[str, int]:
        """The table's id, and its latest version."""
        table = self._open(None)
        return table.metadata().id, table.version()

    def files(self, version: int | None = None) -> list[str]:
        """Those that a version has, oldest first."""
        table = self._open(version)
        with self._explained():
            actions = table.get_add_actions(flatten=True)
        column = functools.cache(lambda name: actions[name].to_pylist())
        partitions = table.metadata().partition_columns
        names = (
            (
                column("modification_time")[at],
                self._name(path, {it: column(f"partition.{it}")[at] for it in partitions}),
            )
            for at, path in enumerate(column("path") if actions.num_rows else ())
        )
        return [name for _, name in sorted(names)]

    def listing(self, version: int | None) -> Listing:
        if not (names := sorted(self.files(version))):
            raise BadFiles(f"{self.place.folder}: the table has no files")
        reader, folder, *_ = self.place
        return Listing(reader, folder, names, set(names), frozenset(f"{folder}/{it}" for it in names))

    def text_of(self, version: int) -> bytes | None:
        return self.place.reader.get(f"{self.place.folder}/_delta_log", f"{version:020}.json")

    def commit(self, version: int) -> Commit | None:
        """None if it has yet to be made or written, or has been cleaned up."""
        if not (text := self.text_of(version)):
            return None
        added, removes_rows, operation = [], False, ""
        try:
            for kind, it in (
                pair for line in text.splitlines() if line.strip() for pair in json.loads(line).items()
            ):
                if kind == "protocol":
                    self._check_features(it["minReaderVersion"], it.get("readerFeatures"))
                elif kind == "metaData":
                    self._check_settings(it.get("configuration"))
                elif kind == "add" and it["dataChange"]:
                    added.append(self._name(it["path"], it["partitionValues"]))
                removes_rows |= kind == "remove" and bool(it["dataChange"])
                operation = it.get("operation", "") if kind == "commitInfo" else operation
        except (ValueError, KeyError, TypeError, AttributeError) as error:
            raise BadFiles(f"{self.place.folder}: its version {version} cannot be read: {error!r}") from None
        return Commit(text, added, removes_rows, operation)

    def _open(self, version: int | None) -> Any:
        try:
            import deltalake
        except ImportError:
            raise ImportError(
                "sw.data.delta needs the deltalake package: pip install 'stepwise[delta]'"
            ) from None
        with self._explained():
            table = deltalake.DeltaTable(self.place.folder, version, self._settings or None)
        self._check_features(table.protocol().min_reader_version, table.protocol().reader_features)
        self._check_settings(table.metadata().configuration)
        return table

    @contextlib.contextmanager
    def _explained(self) -> Iterator[None]:
        from deltalake.exceptions import DeltaError

        try:
            yield
        except (DeltaError, OSError, ValueError) as error:
            # The package raises these for a server that fails, and for one that refuses.
            if self.place.bucket and isinstance(error, OSError):
                self.text_of(0)
            why = re.sub(r"\x1b\[[0-9;]*m", "", str(error))
            raise BadFiles(f"{self.place.folder} cannot be read as a Delta table: {why}") from None

    def _check_features(self, reader: int, features: Iterable[str] | None) -> None:
        unknown = sorted({*(features or ())} - _HONOURED) or [f"reader version {reader}"] * (
            reader > _LATEST_READER
        )
        if unknown:
            raise self._refusal(f"has the feature {' and '.join(unknown)}")

    def _check_settings(self, settings: Mapping[str, str] | None) -> None:
        if (settings or {}).get("delta.columnMapping.mode", "none").lower() != "none":
            raise self._refusal("has column mapping")

    def _name(self, path: str, partitions: Mapping[str, Any]) -> str:
        """The tasks take a partition's value from the file's path, which a table need not put there."""
        name = unquote(path)
        if name.startswith("/") or re.match(r"[a-z][a-z0-9+.-]*:/", path) or ".." in name.split("/"):
            raise self._refusal(f"names a file by an absolute path, as a shallow clone does: {name}")
        pairs = (it.partition("=") for it in name.split("/")[:-1] if "=" in it)
        in_path = {unquote(column).lower(): unquote(value) for column, _, value in pairs}
        for column, value in (it for it in partitions.items() if it[0].lower() in self._read):
            text = in_path.get(column.lower())
            # Times and floats have several spellings.
            is_exact = value is None or type(value) in (str, int)
            if text is None or (
                is_exact and text not in (_NULL_PARTITIONS if value in (None, "") else [str(value)])
            ):
                raise self._refusal(f"has a file whose path lacks its partition {column}={value}: {name}")
        return name

    def _refusal(self, what: str) -> BadFiles:
        return BadFiles(
            f"{self.place.folder} {what}, which cannot be honoured. Write its rows to another table"
        )
