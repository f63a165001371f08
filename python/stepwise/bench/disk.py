"""What a folder's disk can do with nothing in the way: large direct writes and reads, several at once."""

from __future__ import annotations

import contextlib
import mmap
import os
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

BLOCK_BYTES = 32 << 20


def speeds(folder: str, size: int, streams: int) -> tuple[float, float]:
    """Bytes a second written (and synced) and read, over about `size` bytes."""
    offsets = range(0, max(1, size // streams), BLOCK_BYTES)
    noise = os.urandom(BLOCK_BYTES)

    def write(path: Path, block: mmap.mmap) -> None:
        with _opened(path, os.O_WRONLY | os.O_CREAT) as file:
            for offset in offsets:
                os.pwrite(file, block, offset)
            os.fsync(file)

    def read(path: Path, block: mmap.mmap) -> None:
        with _opened(path, os.O_RDONLY) as file:
            for offset in offsets:
                os.preadv(file, [block], offset)

    with tempfile.TemporaryDirectory(dir=folder) as scratch, ThreadPoolExecutor(streams) as threads:
        paths = [Path(scratch, str(stream)) for stream in range(streams)]
        blocks = [mmap.mmap(-1, BLOCK_BYTES, mmap.MAP_PRIVATE) for _ in paths]
        for block in blocks:
            block.madvise(mmap.MADV_HUGEPAGE)
            block.write(noise)

        def speed(move: Callable[[Path, mmap.mmap], None]) -> float:
            began = time.monotonic()
            list(threads.map(move, paths, blocks))
            return streams * len(offsets) * BLOCK_BYTES / (time.monotonic() - began)

        return speed(write), speed(read)


@contextlib.contextmanager
def _opened(path: Path, flags: int) -> Iterator[int]:
    try:
        file = os.open(path, flags | os.O_DIRECT)
    except OSError:  # Not every file system has direct I/O.
        file = os.open(path, flags)
    try:
        yield file
    finally:
        os.close(file)
