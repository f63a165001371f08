"""What a folder's disk can do with nothing in the way: large direct writes and reads, several at once."""

from __future__ import annotations

import contextlib
import mmap
import os
import tempfile
import time
from collections.abc import Callable, Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

BLOCK_BYTES = 32 << 20


def write_speed(folder: str, size: int, streams: int) -> float:
    """Bytes a second written and synced, over about `size` bytes."""
    with tempfile.TemporaryDirectory(dir=folder) as scratch:

        def write(stream: int, block: mmap.mmap) -> int:
            with _opened(Path(scratch, str(stream)), os.O_WRONLY | os.O_CREAT) as file:
                offsets = range(0, max(1, size // streams), BLOCK_BYTES)
                written = sum(os.pwrite(file, block, offset) for offset in offsets)
                os.fsync(file)
            return written

        return _speed(write, streams)


def read_speed(paths: Sequence[Path], streams: int) -> float:
    """Bytes a second read from these files. One that the cluster has deleted meanwhile is left out."""

    def read(stream: int, block: mmap.mmap) -> int:
        total = 0
        for path in paths[stream::streams]:
            with contextlib.suppress(FileNotFoundError), _opened(path, os.O_RDONLY) as file:
                offsets = range(0, os.fstat(file).st_size, BLOCK_BYTES)
                total += sum(os.preadv(file, [block], offset) for offset in offsets)
        return total

    return _speed(read, streams)


def _speed(move: Callable[[int, mmap.mmap], int], streams: int) -> float:
    blocks = [mmap.mmap(-1, BLOCK_BYTES, mmap.MAP_PRIVATE) for _ in range(streams)]
    for block in blocks:
        with contextlib.suppress(OSError):
            block.madvise(mmap.MADV_HUGEPAGE)
        block.write(os.urandom(BLOCK_BYTES))
    with ThreadPoolExecutor(streams) as threads:
        began = time.monotonic()
        return sum(threads.map(move, range(streams), blocks)) / (time.monotonic() - began)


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
