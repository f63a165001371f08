"""Variables as a plain safetensors file: a header's length, the header in JSON, and each tensor's bytes."""

from __future__ import annotations

import contextlib
import errno
import functools
import json
import math
import os
import secrets
import stat
from collections.abc import Mapping
from pathlib import Path

import numpy as np

from stepwise._core import DirectFile
from stepwise._session.progress import bytes_bar
from stepwise._session.records import VariableInfo
from stepwise._session.snapshot import Snapshot
from stepwise.errors import InvalidRequest

DTYPES = {"bool": "BOOL", "int32": "I32", "int64": "I64", "float32": "F32", "float64": "F64"}
DTYPES |= {"float16": "F16", "bfloat16": "BF16"}
_ACCESS_LIST = "system.posix_acl_access"


def write(
    path: str | os.PathLike[str], named: Mapping[str, VariableInfo], snapshot: Snapshot, progress: bool | None
) -> None:
    """The file appears only once it is whole and durable."""
    if "://" in os.fspath(path):
        raise InvalidRequest(f"{path} is an address, and session.export writes only local files")
    if "__metadata__" in named:
        raise InvalidRequest("safetensors reserves the name '__metadata__'")
    # The format allows no gaps, so this is how every tensor comes to be aligned.
    ordered = dict(sorted(named.items(), key=lambda item: -item[1].dtype.itemsize))
    header, total = _header(ordered)
    draft = Path(f"{os.fspath(path)}.{secrets.token_hex(4)}.unfinished")
    # Whoever opened the draft before it had the old file's mode could go on reading it.
    create = functools.partial(os.open, mode=0o600 if os.path.exists(path) else 0o666)
    try:
        with open(draft, "xb", opener=create) as file, bytes_bar("Exporting", total, progress) as bar:
            direct = DirectFile(f"/proc/self/fd/{file.fileno()}", len(header) + total)
            with contextlib.suppress(OSError):
                # A file that was kept from other users must stay so. Some file systems have no modes.
                _copy_access(path, file.fileno())
            direct.write_at(np.frombuffer(header, np.uint8), 0)
            offset = len(header)
            for info in ordered.values():
                rows = range(info.shape[0] if info.shape else 1)
                snapshot.hand_out(info, rows, functools.partial(_write_chunk, direct, offset), bar.update)
                offset += math.prod(info.shape) * info.dtype.itemsize
            direct.finish()
        draft.replace(path)
        _sync_folder(draft.parent)
    finally:
        draft.unlink(missing_ok=True)


def _write_chunk(file: DirectFile, offset: int, start: int, chunk: np.ndarray) -> None:
    """Writes the rows from `start` on, of the variable that begins at `offset`."""
    rows = np.ascontiguousarray(chunk)
    file.write_at(rows.reshape(-1).view(np.uint8), offset + start * rows[:1].nbytes)


def _copy_access(path: str | os.PathLike[str], descriptor: int) -> None:
    """Gives a file the old one's group, mode and access list. Another group gets no more than everybody."""
    old, entries = os.stat(path), None
    with contextlib.suppress(OSError):
        entries = os.getxattr(path, _ACCESS_LIST)
    with contextlib.suppress(OSError):
        os.removexattr(descriptor, _ACCESS_LIST)
    with contextlib.suppress(OSError):
        os.fchown(descriptor, -1, old.st_gid)
    mode = stat.S_IMODE(old.st_mode)
    is_same_group = os.fstat(descriptor).st_gid == old.st_gid
    if is_same_group and entries:
        # With such a list, the mode's bits for the group are only a bound on its entries.
        os.setxattr(descriptor, _ACCESS_LIST, entries)
    os.fchmod(descriptor, mode if is_same_group else mode & (~stat.S_IRWXG | mode << 3))


def _sync_folder(folder: Path) -> None:
    """Makes a rename durable, unless the user may not read the folder, or its file system cannot sync one."""
    with contextlib.suppress(PermissionError):
        descriptor = os.open(folder, os.O_RDONLY)
        try:
            os.fsync(descriptor)
        except OSError as error:
            if error.errno not in (errno.EINVAL, errno.ENOTSUP):
                raise
        finally:
            os.close(descriptor)


def _header(named: Mapping[str, VariableInfo]) -> tuple[bytes, int]:
    entries, end = {}, 0
    for name, info in named.items():
        start, end = end, end + math.prod(info.shape) * info.dtype.itemsize
        entries[name] = {"dtype": DTYPES[info.dtype.name], "shape": info.shape, "data_offsets": [start, end]}
    text = json.dumps(entries).encode()
    text += b" " * (-len(text) % 8)
    return len(text).to_bytes(8, "little") + text, end
