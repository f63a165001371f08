"""Which files a location stands for."""

from __future__ import annotations

import collections
import fnmatch
import os
import posixpath
import re
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from typing import Any, NamedTuple

from stepwise import _core
from stepwise.data import tables

_ALL = 2**62
_THREADS = 16
_URL = re.compile(r"(s3://[^/?]+)(.*?)(\?[A-Za-z_][\w.-]{3,}=.*)?", re.DOTALL)
"""A `?` begins the query if the name of a setting follows it. Any other is a wildcard."""
_WILDCARD = re.compile(r"[*?\[]")
_LEFTOVER = re.compile(r"(\.(bak|old|orig|tmp|temp|part|partial|inprogress|_COPYING_|swp)|~)$")
"""How the name ends of a backup, or of a file that is still being written."""
_WORDY_PARTITION = re.compile(r".*=(?![\d%:TZA_+ .-]+(\.\w+|~)$).*")
"""A partition whose value is no number or date, so that such an ending may be a part of it."""


class BadFiles(Exception):
    """The files cannot be a dataset. It becomes a `GraphError`."""


class Listing(NamedTuple):
    reader: _core.Files
    folder: str
    """An absolute path or a URL with no query, and with no `/` at its end."""
    names: list[str]
    """In order. Some may turn out not to be Parquet."""
    named: set[str]
    """Those that the user gave one by one."""
    present: frozenset[str]
    """The address of everything in the folders that were listed, whether or not it is wanted."""


class Place(NamedTuple):
    """A folder that is followed."""

    reader: _core.Files
    folder: str
    """These two are as in a `Listing`."""
    bucket: str
    """Its URL, if it is in one."""
    pattern: tuple[str, ...]


def place_of(location: Any) -> Place:
    """That of a folder, a URL or a pattern, which need have no files yet. Raises `OSError` or `BadFiles`."""
    if not isinstance(location, str | bytes | os.PathLike):
        raise BadFiles("follow=True takes one folder or one pattern, such as 'logs/day=*/part-*'")
    bucket, path, query = split(location)
    reader, pattern = _core.Files([bucket + query] if bucket else []), list[str]()
    if (wildcard := _WILDCARD.search(path)) and not (
        reader.list(bucket + path, 1) if bucket else os.path.isdir(path)
    ):
        folder = path[: wildcard.start()].rpartition("/")[0]
        path, pattern = folder, path[len(folder) + 1 :].split("/")
    if reader.list(bucket + path or "/", 1) is None:
        raise BadFiles(f"{path} is a file, and follow=True takes the folder in which files land")
    _core.Files.remember([bucket + path + query] if bucket else [])
    return Place(reader, bucket + path, bucket, tuple(pattern))


def is_wanted(place: Place, name: str) -> bool:
    pattern = list(place.pattern)
    return _matches(name.split("/"), pattern) and _is_data(place.folder, name, pattern)


def is_shorter(path: str, size: int) -> bool:
    """A file that has just gone is."""
    try:
        return os.path.getsize(path) < size
    except FileNotFoundError:
        return True


def refuse_tables(place: Place, new: list[str], listed: set[str], are_plain: bool, is_first: bool) -> None:
    """Looks for a table's log among these names, and at first in the folders above too."""
    root = place.folder.removeprefix(place.bucket)
    # The folder may be a table's before it has a file. And one file stands for all that are named alike.
    alike = {(posixpath.dirname(it), re.sub(r"[0-9]", "0", it)): it for it in new}
    files, paths = {f"{root}/{it}" for it in (*alike.values(), "_")}, {f"{root}/{it}" for it in listed}
    if table := tables.find(place.reader, place.bucket, files, paths, {root if is_first else ""}, are_plain):
        raise BadFiles(table)


def find(location: Any, are_plain: bool) -> Listing:
    """The files of a path, a URL or a pattern, or of several. Raises `OSError` or `BadFiles`."""
    is_single = isinstance(location, str | bytes | os.PathLike) or not isinstance(location, Iterable)
    parts = [split(it) for it in ([location] if is_single else location)]
    if not parts:
        raise BadFiles("the list of locations is empty")
    buckets, queries = {it[0] for it in parts}, {it[2] for it in parts} - {""}
    if len(buckets) > 1 or len(queries) > 1:
        raise BadFiles("its locations must all be local, or all in one bucket with the same settings")
    (bucket,), query = buckets, "".join(queries)
    reader = _core.Files([bucket + query] if bucket else [])
    paths = list(dict.fromkeys(path for _, path, _ in parts))
    if len(paths) == 1:
        # Here Ctrl-C stops it.
        found = [_expand(reader, bucket, paths[0])]
    else:
        with ThreadPoolExecutor(_THREADS) as pool:
            found = list(pool.map(lambda path: _expand(reader, bucket, path), paths))
    files = {path for it in found for path in it.files}
    listed = {path for it in found for path in it.listed}
    if table := tables.find(
        reader, bucket, files, listed, {it.folder for it in found if it.listed}, are_plain
    ):
        raise BadFiles(table)
    folder = posixpath.commonpath([it.folder or "/" for it in found]).rstrip("/")
    files = files if bucket else without_aliases(folder, files)
    _core.Files.remember([bucket + folder + query] if bucket else [])
    named = {path[len(folder) + 1 :] for it in found if not it.listed for path in it.files}
    names, present = sorted(path[len(folder) + 1 :] for path in files), (bucket + it for it in listed)
    return Listing(reader, bucket + folder, names, named, frozenset(present))


def without_aliases(folder: str, files: set[str]) -> set[str]:
    """One path for each file that links give several: its own, or else that with the most partitions."""
    paths, real_folder = collections.defaultdict(list), os.path.realpath(folder or "/").rstrip("/")
    for path in sorted(files):
        # A cache may link equal files of different partitions to one. Their rows differ by those.
        partitions = [it for it in os.path.realpath(posixpath.dirname(path)).split("/") if "=" in it]
        real = os.path.realpath(path)
        paths[real, tuple(partitions if "=" not in real else ())].append(path)
    chosen = set()
    for (real, _), aliases in paths.items():
        own = folder + real.removeprefix(real_folder)
        best = own if own in aliases else max(aliases, key=lambda it: it.count("="))
        for other in () if best == own else aliases:
            if not {it for it in other.split("/")[:-1] if "=" in it}.issubset(best.split("/")):
                raise BadFiles(f"{best} and {other} are one file, in different partitions. Leave one out")
        chosen.add(best)
    return chosen


def split(location: Any) -> tuple[str, str, str]:
    """The bucket's URL if there is one, the path, and the query."""
    if not isinstance(location, str | bytes | os.PathLike):
        raise BadFiles(f"a location is a path, a URL or a list of those, not {type(location).__name__}")
    text = os.fsdecode(location)
    if url := _URL.fullmatch(text):
        return url[1], url[2].rstrip("/"), url[3] or ""
    if scheme := re.match(r"([A-Za-z][\w+.-]*)://|(dbfs|s3):/", text):
        raise BadFiles(
            f"{scheme[0]} addresses cannot be read. Give a path, or s3://bucket/prefix; for another store "
            "that speaks S3, add ?endpoint=URL"
        )
    return "", os.path.abspath(text).rstrip("/"), ""


class _Expanded(NamedTuple):
    folder: str
    files: list[str]
    listed: list[str]
    """All that is in the folder, unless only one file was asked for."""


def _expand(reader: _core.Files, bucket: str, path: str) -> _Expanded:
    folder, pattern, wildcard = path, [], _WILDCARD.search(path)
    try:
        names = reader.list(bucket + path or "/", _ALL)
    except OSError as error:
        if bucket or not wildcard or isinstance(error, TimeoutError):
            raise
        names = []
    # A name that exists is taken as it is, whatever signs are in it.
    if (
        names == []
        and wildcard
        and not (bucket and tables.is_readable(reader, *posixpath.split(bucket + path)))
    ):
        folder = path[: wildcard.start()].rpartition("/")[0]
        pattern, names = path[len(folder) + 1 :].split("/"), reader.list(bucket + folder or "/", _ALL) or []
    elif names is None or (names == [] and bucket and path):
        return _Expanded(posixpath.dirname(path).rstrip("/"), [path], [])
    if bucket:
        # An empty object stands for a folder if anything is in it. Otherwise it may be a failed upload.
        parents = {name[: it.end()] for name in names for it in re.finditer("/(?=.)", name)}
        names = [it[:-1] if it.endswith(".parquet/") and it not in parents else it for it in names]
    files = [
        it for it in names if _matches(it.split("/"), pattern) and _is_data(bucket + folder, it, pattern)
    ]
    if not files:
        raise BadFiles(f"{bucket}{path}: " + ("no files match it" if pattern else "there are no files in it"))
    return _Expanded(folder, [f"{folder}/{it}" for it in files], [f"{folder}/{it}" for it in names])


def _is_data(root: str, name: str, pattern: list[str]) -> bool:
    """Writers give what is not data names like `_SUCCESS` or `.part.crc`, but `_hour=3` is a partition."""
    *folders, own = name.split("/")
    is_hidden = any(it.startswith(".") or (it.startswith("_") and "=" not in it) for it in folders)
    if is_hidden or own[:1] in ("", "_", ".") or _LEFTOVER.search(own):
        return False
    leftovers = [it for it in folders if _LEFTOVER.search(it) and it not in pattern]
    if leftovers and all(map(_WORDY_PARTITION.fullmatch, leftovers)):
        raise BadFiles(
            f"{root}/{name}: {leftovers[0]} may be a partition, or a backup of one. To read it, give a list "
            "of folders that has it. To leave it out, begin its name with a dot"
        )
    return not leftovers


def _matches(parts: list[str], pattern: list[str]) -> bool:
    """Whether the pattern fits a file or a folder that it is in. `**` stands for any number of folders."""
    if not pattern or not parts:
        return not pattern
    if pattern[0] == "**":
        return any(_matches(parts[at:], pattern[1:]) for at in range(len(parts)))
    is_same = parts[0] == pattern[0] or fnmatch.fnmatchcase(parts[0], pattern[0])
    return is_same and _matches(parts[1:], pattern[1:])
