"""The files that `online` follows. Every example has a number of its own, in the column `row`."""

from __future__ import annotations

import contextlib
import secrets
import tempfile
import time
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from typing import Any
from urllib.parse import parse_qsl, urlsplit

import numpy as np

from stepwise.bench.clicks import Clicks
from stepwise.bench.files import as_table

FILES_A_SECOND = 4
OLD_FILE_ROWS = 4
_WRITERS = 4
_PLACEHOLDER = 0x5A5A_0000_0000


@dataclass(frozen=True)
class Landing:
    """All are in one folder, which is the worst for finding the new ones."""

    location: str
    clicks: Clicks
    seed: int
    old_files: int
    new_files: int
    rows: int
    """In each new file."""

    @property
    def old_rows(self) -> int:
        return self.old_files * OLD_FILE_ROWS

    def write_old(self) -> None:
        """They differ only in their numbers, so that 100,000 take seconds."""
        numbers, folder = np.arange(OLD_FILE_ROWS), Folder(self.location)
        plain = {"compression": "none", "use_dictionary": False, "write_statistics": False}
        template = self._encoded(0, _PLACEHOLDER, OLD_FILE_ROWS, **plain)

        def write(files: range) -> None:
            for it in files:
                own = (numbers + it * OLD_FILE_ROWS).tobytes()
                folder.put(f"a-{it:07}.parquet", template.replace((numbers + _PLACEHOLDER).tobytes(), own))

        with ThreadPoolExecutor(4 * _WRITERS) as threads:
            list(threads.map(write, (range(it, self.old_files, 64) for it in range(64))))

    def write_new(self, files: range, began: float) -> list[float]:
        """Lands each on time, whatever becomes of the others, and says when."""
        folder = Folder(self.location)

        def write(file: int) -> float:
            data = self._encoded(file + 1, self.old_rows + file * self.rows, self.rows)
            time.sleep(max(began + (file - files.start) / FILES_A_SECOND - time.monotonic(), 0))
            folder.put(f"b-{file:07}.parquet", data)
            return time.monotonic()

        with ThreadPoolExecutor(_WRITERS) as threads:
            return list(threads.map(write, files))

    def _encoded(self, key: int, first: int, count: int, **how: Any) -> bytes:
        rows = np.arange(first, first + count)
        return encoded(self.clicks.feeds(count, self.seed, key) | {"row": rows}, **how)


def encoded(examples: dict[str, np.ndarray], **how: Any) -> bytes:
    table = as_table(examples)
    import pyarrow as pa
    import pyarrow.parquet as pq

    pq.write_table(table, sink := pa.BufferOutputStream(), **how)
    return bytes(sink.getvalue())


@contextlib.contextmanager
def new_folder(root: str) -> Iterator[str]:
    """One in a bucket is left there."""
    if root.startswith("s3://"):
        prefix, mark, query = root.partition("?")
        yield f"{prefix.rstrip('/')}/{secrets.token_hex(4)}{mark}{query}"
        return
    with tempfile.TemporaryDirectory(prefix="stepwise-", dir=root) as folder:
        yield folder


class Folder:
    """A local one, or a bucket's prefix whose URL has an endpoint and keys."""

    def __init__(self, location: str) -> None:
        from pyarrow import fs

        self._is_bucket = location.startswith("s3://")
        self._path, self._files = location, fs.LocalFileSystem()
        if self._is_bucket:
            url = urlsplit(location)
            query, self._path = dict(parse_qsl(url.query)), url.netloc + url.path
            self._files = fs.S3FileSystem(
                endpoint_override=query["endpoint"],
                access_key=query["access_key_id"],
                secret_key=query["secret_access_key"],
                region=query.get("region", "us-east-1"),
                allow_delayed_open=True,
            )

    def put(self, name: str, data: bytes) -> None:
        path = f"{self._path}/{name}"
        written = path if self._is_bucket else f"{path}.tmp"
        with self._files.open_output_stream(written) as stream:
            stream.write(data)
        if written != path:
            self._files.move(written, path)

    def table(self) -> Any:
        """All its rows."""
        import pyarrow.parquet as pq

        return pq.read_table(self._path, filesystem=self._files)
