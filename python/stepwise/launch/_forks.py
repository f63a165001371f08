"""Keeps a launcher's forked children, such as a process pool's, from holding its cluster open."""

from __future__ import annotations

import os
import weakref
from typing import IO

_FILES: weakref.WeakSet[IO[bytes]] = weakref.WeakSet()


def keep_from_forks(file: IO[bytes]) -> IO[bytes]:
    """Has every forked child close an unbuffered file, so that it ends with this process."""
    _FILES.add(file)
    return file


def _close_files() -> None:
    for file in list(_FILES):
        file.close()


os.register_at_fork(after_in_child=_close_files)
