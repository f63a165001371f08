"""Recognizes table formats that keep a log of their own.

Such a table's folder also holds rows that were deleted, replaced or never committed, and only the log says
which. So no file in one is read, however it was named. Nor is any file, if its bucket hides the place where
its log would be, until the program says that there is none.
"""

from __future__ import annotations

import collections
import os
import posixpath
import re
from collections.abc import Iterable, Iterator
from concurrent.futures import ThreadPoolExecutor

from stepwise import _core

_LOGS = {
    "_delta_log": ("a Delta Lake table", ""),
    ".hoodie": ("a Hudi table", ""),
    "_spark_metadata": ("the output of a Spark stream", ""),
    "metadata": (
        "an Iceberg table",
        r"(v\d+|\d+-[0-9a-f-]+)(\.gz)?\.metadata\.json(\.gz)?$|[0-9a-f-]{36}-m\d+\.avro$|version-hint\.text$",
    ),
    "schema": ("a Paimon table", r"schema-\d+$"),
}
"""The folder that each format keeps at its root, and how a name in that begins."""
_LOG = re.compile("|".join(f"/({re.escape(name)})/(?:{inside})" for name, (_, inside) in _LOGS.items()))
_FIXED_NAMES = {"_delta_log": (f"{0:020}.json", "_last_checkpoint"), "_spark_metadata": ("0",)}
"""Files of a log that can be asked for by name, in a bucket that lets a user read more than list."""
_WRITE = r"\d{7}"
"""The id of one of Hive's writes. More digits are a date or a time."""
_OWN_NAMES = {
    "a transactional Hive table": re.compile(
        rf"/(base_{_WRITE}|(delete_)?delta_{_WRITE}_{_WRITE})(_v?\d+)*/"
    ),
    "a DuckLake table": re.compile(r"/ducklake-[0-9a-f-]{36}[^/]*$"),
    "an Iceberg table": re.compile(r"/\d{5}-\d+-[0-9a-f-]{36}[^/]*$"),
    "a Paimon table": re.compile(r"/bucket-\d+/data-[0-9a-f-]{36}-\d+\.parquet$"),
    "a Hudi table": re.compile(r"/[0-9a-f-]{36}-\d+_\d+-\d+-\d+_\d{14,17}\.parquet$"),
}
"""Formats that their files' names give away. The log may be in a database, or closed to this user."""
_SPARKS = re.compile(r"/(part-\d{5}|\d+)-[0-9a-f-]{36}[^/]*$")
"""Delta's writers name files as Spark does those of a plain folder."""
_RANDOM_PREFIX = re.compile(r"\w\w")
"""A folder that Delta may put between a table's root and its files, as it does partitions."""
_COMMIT = re.compile(r"(.*)/_(started|committed)_(\d+)")
_PROBED_NAMES = 200
"""How many names are enough to tell what a folder is for."""
_THREADS = 16


def find(
    reader: _core.Files, bucket: str, files: set[str], listed: set[str], whole: set[str], are_plain: bool
) -> str | None:
    """Why these files cannot be read, if any is in a table. `listed` is all that the `whole` folders hold.

    If the program says that they `are_plain`, only a log that can be seen counts against that.
    """
    real = files if bucket else files | {os.path.realpath(path) for path in files}
    for kind, pattern in () if are_plain else _OWN_NAMES.items():
        for path in filter(pattern.search, sorted(real)):
            return _refusal(bucket + path, kind)
    folders = {above for folder in set(map(posixpath.dirname, real)) for above in _upwards(folder)}
    unseen = [it for it in sorted(folders) if whole.isdisjoint(_upwards(it))]
    probes = [f"{folder}/{name}" for folder in unseen for name in _LOGS]
    with ThreadPoolExecutor(_THREADS) as pool:
        probed = dict(zip(probes, pool.map(lambda it: _probe(reader, bucket, it), probes), strict=True))
    for path in sorted(listed.union(*filter(None, probed.values()))):
        if (log := _LOG.search(path)) and path[: log.start()] in folders:
            return _refusal(bucket + path[: log.start()], _LOGS[log[0].split("/")[1]][0])
    for folder in _unsettled(listed, folders):
        return _refusal(bucket + folder, "a folder with an unfinished or superseded Databricks commit")
    sparks = {posixpath.dirname(it) for it in files if _SPARKS.search(it)}
    for folder in () if are_plain else sorted(set(map(posixpath.dirname, files))):
        for root in _upwards(folder):
            if probed.get(f"{root}/_delta_log", []) is None:
                return (
                    f"{bucket}{folder} may belong to a Delta Lake table, whose files hold deleted rows too, "
                    f"and the bucket does not let this client list {bucket}{root}/_delta_log to find out. "
                    "Have that allowed, or if they are in no table, give the dataset plain_files=True"
                )
            own = posixpath.basename(root)
            if not ("=" in own or (folder in sparks and _RANDOM_PREFIX.fullmatch(own))):
                break
    return None


def is_of_log(path: str) -> bool:
    return _LOG.search(path) is not None


def _upwards(folder: str) -> Iterator[str]:
    """The folder and those above it. The root is the empty string."""
    parts = folder.rstrip("/").split("/")
    return ("/".join(parts[:count]) for count in range(len(parts), 0, -1))


def _probe(reader: _core.Files, bucket: str, folder: str) -> list[str] | None:
    """What a log's folder holds, or None if the bucket will not say."""
    try:
        return [f"{folder}/{name}" for name in reader.list(bucket + folder, _PROBED_NAMES) or []]
    except TimeoutError:
        raise
    except OSError:
        # It is not there, or is not this user's to see. A local folder that is closed still shows its name.
        if not bucket:
            return [f"{folder}/"] if os.path.isdir(folder) else []
    names = _FIXED_NAMES.get(posixpath.basename(folder), ())
    return [f"{folder}/{name}" for name in names if is_readable(reader, bucket + folder, name)] or None


def is_readable(reader: _core.Files, folder: str, name: str) -> bool:
    try:
        reader.survey(folder, [name], "[]")
    except TimeoutError:
        raise
    except OSError:
        return False
    return True


def _unsettled(listed: Iterable[str], folders: set[str]) -> list[str]:
    """The folders with a file that a write began and never committed, or with the files of several writes."""
    marks = collections.defaultdict(set)
    for mark in filter(None, map(_COMMIT.fullmatch, listed)):
        marks[mark[1], mark[3]].add(mark[2])
    writes = collections.defaultdict(set)
    for path in listed if marks else ():
        if (write := re.search(r"-tid-(\d+)-", path)) and posixpath.dirname(path) in folders:
            writes[posixpath.dirname(path)].add(write[1])
    marked = {folder for folder, _ in marks}
    return sorted(
        folder
        for folder, ids in writes.items()
        if folder in marked and (len(ids) > 1 or marks[folder, min(ids)] == {"started"})
    )


def _refusal(place: str, kind: str) -> str:
    return (
        f"{place} belongs to {kind}, whose files may hold rows that were deleted, replaced or never "
        f"committed. {'Give its root to sw.data.delta. Or else r' if 'Delta' in kind else 'R'}ead it with a "
        "library for that format, and write the rows that you want to a plain folder of Parquet files"
    )
