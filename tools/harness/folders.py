"""Looking into a folder that a running cluster changes, such as its store or a master's disk.

The engine deletes files and folders in the background, so any of them may vanish while we look. `Path.glob`,
`Path.rglob`, `Path.stat` and `shutil.copytree` then raise. These functions leave out what has vanished.
"""

from __future__ import annotations

import contextlib
import glob
import os
import shutil
import stat
from pathlib import Path


def entries(folder: Path | str, pattern: str = "**/*") -> dict[Path, os.stat_result]:
    """Each file and folder that matches, in the order of their paths."""
    found = {}
    for name in glob.glob(pattern, root_dir=folder, recursive=True, include_hidden=True):
        with contextlib.suppress(FileNotFoundError, ProcessLookupError):
            found[Path(folder, name)] = Path(folder, name).stat()
    return dict(sorted(found.items()))


def files(folder: Path | str, pattern: str = "**/*") -> dict[Path, int]:
    """Each file that matches, and its size in bytes."""
    return {path: it.st_size for path, it in entries(folder, pattern).items() if stat.S_ISREG(it.st_mode)}


def parts(folder: Path | str) -> dict[Path, int]:
    """Each finished part in a store, and its size in bytes."""
    return files(folder, "**/*.safetensors")


def largest(sizes: dict[Path, int]) -> Path:
    return max(sizes, key=sizes.__getitem__)


def copy(folder: Path, target: Path) -> Path:
    """Takes a backup as a careless operator would, while the folder is in use."""
    target.mkdir(0o700)
    for path, status in entries(folder).items():
        twin = target / path.relative_to(folder)
        if stat.S_ISDIR(status.st_mode):
            twin.mkdir(stat.S_IMODE(status.st_mode))
        else:
            with contextlib.suppress(FileNotFoundError):
                shutil.copy2(path, twin)
    return target
