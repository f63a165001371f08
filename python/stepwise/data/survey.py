"""Settles a dataset's files, and one meaning for each column, from all the footers."""

from __future__ import annotations

import collections
import json
import os
import re
from collections.abc import Container, Mapping
from decimal import Decimal
from typing import Any, NamedTuple

from stepwise import _core
from stepwise.data import listing
from stepwise.data.columns import Column
from stepwise.data.listing import BadFiles

_NOTE = re.compile(
    r"(^|/)(readme|licen[sc]e|copying|notice|notes|changelog|citation|success|version|\w*sums)(\.(txt|json|cff))?$"
    r"|(manifest|(^|/)(schema|metadata|dataset_infos?|config))(\.(txt|json|xml))?$"
    r"|(^|/)(thumbs\.db|desktop\.ini|events\.out\.tfevents\..*)$"
    r"|\.(md|rst|pdf|html|png|jpe?g|svg|py|ipynb|sh|sql|ya?ml|toml|avsc|crc|md5|sha\d+|sig|asc|done|lock|safetensors)$",
    re.IGNORECASE,
)
"""The names of files that are known to hold no rows."""
NOT_PARQUET = (
    "it is not a Parquet file, so any rows would be left out. Convert it, as `stepwise convert` does for "
    "CSV, or name the others with a pattern such as '**/*.parquet'"
)
_ENDING = re.compile(r"\.[^./]*(\.(gz|bz2|zst|lz4|xz|zip))?$", re.IGNORECASE)
_WHOLE_FLOAT = re.compile(r"-?(0|[1-9]\d*)\.0+|-?[1-9](\.\d+)?(e\+|(?<=\.\d)E|(?<=\d\d)E)\d\d?")
_SPELLINGS = {"10": "ids spelled like 10", "10.0": "ids spelled like 10.0"}
_SPELLINGS |= {it: f"booleans spelled like {it}" for it in ("true", "True", "TRUE")}
_UNITS = {"D": "dates", "ms": "times in ms", "us": "times in us", "ns": "times in ns"}
_KINDS = {"number": "numbers", "text": "text", "uuid": "binary UUIDs", "key": "numbers or text"}
_KINDS |= {f"{unit} span": f"durations in {unit}" for unit in ("s", "ms", "us", "ns")} | _SPELLINGS


class File(NamedTuple):
    name: str
    rows: int
    footer: int
    """A hash of its size and its footer."""
    stamp: int
    """Its time of modification, or a hash of its ETag."""
    digest: int | None
    """A hash of all its bytes, if it is small."""


class Meaning(NamedTuple):
    """What a column's values were taken for. The same value gives another tensor under another meaning."""

    kind: str
    is_stated: bool
    """Whether the user chose it, and not the files."""


class Survey(NamedTuple):
    folder: str
    files: list[File]
    meanings: dict[tuple[str, str], Meaning]
    """By the column's name and its role, which is `hashed`, `key`, `number` or an id's `spelling`."""
    present: frozenset[str]
    reader: _core.Files
    """These two are as in a `Listing`."""
    column_bytes: list[int]
    """What each column takes in the file with the most rows."""


def take(place: listing.Listing, columns: Mapping[str, Column], is_by_time: bool) -> Survey:
    """Reads the footers. Raises `OSError` or `BadFiles`."""
    reader, folder, names, named, present = place
    names = sorted(names, key=naturally) if is_by_time else names
    wanted = json.dumps([kind._encode(name) for name, kind in columns.items()])
    found = dict(zip(names, json.loads(reader.survey(folder, names, wanted)), strict=True))
    for name in (name for name, it in found.items() if it is None):
        is_converted = as_converted(name) in found
        # A bucket's empty objects are not listed as files.
        is_empty = folder[:5] != "s3://" and not os.path.getsize(f"{folder}/{name}")
        if name in named or not (is_converted or is_empty or holds_no_rows(name)):
            raise BadFiles(f"{folder}/{name}: {NOT_PARQUET}")
    if not any(found.values()):
        raise BadFiles(f"{folder}: there are no Parquet files in it")
    return settle(place, {name: it for name, it in found.items() if it}, columns)._replace(present=present)


def as_converted(name: str) -> str:
    """The name that `stepwise convert` would give a file's rows beside it."""
    return f"{_ENDING.sub('', name, 1)}.parquet"


def holds_no_rows(name: str) -> bool:
    """Whether that is known of a file that is not Parquet."""
    return _NOTE.search(name) is not None


def role_of(column: Column) -> str:
    return "hashed" if column.buckets else "key" if column.is_key else "number"


def settle(
    where: listing.Listing | listing.Place,
    found: dict[str, Any],
    columns: Mapping[str, Column],
    seen: Container[str] = (),
) -> Survey:
    """That of these footers, by their files' names. Earlier files have had the columns that were `seen`."""
    folder, files = where.folder, [File(**it["file"], digest=it["digest"]) for it in found.values()]
    _fill_schemas(list(found.values()))
    filled = {f"{folder}/{name}": it for name, it in found.items() if it["file"]["rows"]}
    meanings: dict[tuple[str, str], Meaning] = {}
    for at, (name, column) in enumerate(columns.items() if filled else ()):
        source = column.source or name
        _check_presence(source, column, at, filled, name in seen)
        _check_spellings(source, at, filled)
        role = role_of(column)
        kinds = {it["columns"][at][0]: place for place, it in reversed(filled.items())}
        meaning, first = _settle(source, column, role, kinds), meanings.get((source.lower(), role))
        # Where a column is read twice, what the files decide counts before what the program has stated.
        if meaning and (first is None or first.is_stated):
            meanings[source.lower(), role] = meaning
        if (
            role != "number"
            and column.ids != "text"
            and (spelling := _settle_spelling(source, column, at, filled))
        ):
            meanings[source.lower(), "spelling"] = spelling
    largest: dict[str, Any] = max(found.values(), key=lambda it: it["file"]["rows"], default={"columns": []})
    return Survey(folder, files, meanings, frozenset(), where.reader, [it[2] for it in largest["columns"]])


def compare(new: Survey, other: Survey, name: str) -> None:
    """Refuses ids or times that another dataset of the graph, such as a held-out one, has otherwise."""
    for (source, role), (kind, is_stated) in new.meanings.items():
        theirs = other.meanings.get((source, role), Meaning(kind, False)).kind
        if not is_stated and is_mendable(role, theirs, kind):
            raise BadFiles(mismatch(source, role, (theirs, f"dataset {name!r}"), (kind, new.folder)))


def is_mendable(role: str, one: str, other: str) -> bool:
    """Whether two kinds are two ways to write the same ids or times. Others may be of unrelated columns."""
    kinds = {one, other}
    is_id = role == "spelling" or (role == "hashed" and kinds == {"number", "text"})
    return one != other and (is_id or kinds.isdisjoint(_KINDS))


def mismatch(source: str, role: str, one: tuple[str, str], other: tuple[str, str]) -> str:
    """Says that a column has two kinds of value, each in some place, and what to do."""
    kinds = {one[0], other[0]}
    if role == "hashed" and kinds == {"number", "text"}:
        ids = "integer" if one[0] == "number" else "text"
        advice = f"42 and '42' would get different ids. Pass ids={ids!r} to `hashed` to keep the first's"
    elif role == "spelling":
        advice = "Those would get different ids. Rename the folders as the model was trained on them"
    elif kinds.isdisjoint(_KINDS):
        advice = "Read it as `sw.data.time(unit)`, which gives one unit for all"
    else:
        advice = "Write it with one type"
    words = [f"{(_UNITS | _KINDS).get(kind, f'times in {kind}')} in {place}" for kind, place in (one, other)]
    return f"column {source!r} holds {words[0]}, but {words[1]}. {advice}"


def _fill_schemas(files: list[dict[str, Any]]) -> None:
    """Gives each file the names of its columns, and tells its durations from plain numbers."""
    for file in files:
        if file["schema"]:
            names, units = file["schema"]["names"], file["schema"]["durations"]
        file["names"] = names
        for column in file["columns"] if units else ():
            if column[0] == "number" and column[1] in units:
                column[0] = f"{units[column[1]]} span"


def naturally(name: str) -> list[str | int]:
    return [int(part) if at % 2 else part for at, part in enumerate(re.split(r"([0-9]+)", name))]


def _check_presence(source: str, column: Column, at: int, files: dict[str, Any], was_seen: bool) -> None:
    """A name that no file has is more likely a mistake than a new feature, so that takes `optional`."""
    lacking = [place for place, it in files.items() if it["columns"][at][0] == "absent"]
    has_default = column.default is not None and not column._may_vary()
    if column.optional and not has_default and not column._may_vary():
        raise BadFiles(f"column {source!r} is optional, so it needs a default")
    for place in (it for it in lacking if it[:5] != "s3://"):
        if f"/{source.lower()}=" in (real := os.path.dirname(os.path.realpath(place))).lower():
            raise BadFiles(f"{place}, column {source!r}: a link hides its partition. Give the path {real}")
    if lacking and not column.optional and (not has_default or (len(lacking) == len(files) and not was_seen)):
        names = ", ".join(dict.fromkeys(name for name in files[lacking[0]]["names"]))
        absent = f"no folder is named {source}=VALUE" if column.is_partition else "there is no such column"
        remedy = "pass optional=True" if has_default or column._may_vary() else "give it a default"
        raise BadFiles(
            f"{lacking[0]}, column {source!r}: {absent}, only {names:.1000}. "
            f"If {'some' if len(lacking) < len(files) else 'the'} files are meant to lack it, {remedy}"
        )
    for place, it in () if has_default or column._may_vary() else files.items():
        if it["columns"][at][0] == "null":
            raise BadFiles(f"{place}, column {source!r}: it holds only nulls, and was given no default")


def _check_spellings(source: str, at: int, files: dict[str, Any]) -> None:
    """A file's name for the column may differ only in case, and only if no file has both names."""
    spellings = {it["columns"][at][1]: place for place, it in files.items() if it["columns"][at][1]}
    if len(spellings) > 1 and (
        len({name.lower() for name in spellings}) > 1
        or any(len(spellings.keys() & it["names"]) > 1 for it in files.values())
    ):
        found = ", and ".join(f"{name!r} in {place}" for name, place in spellings.items())
        raise BadFiles(f"column {source!r} would be read from different columns: {found}")


def _settle_spelling(source: str, column: Column, at: int, files: dict[str, Any]) -> Meaning | None:
    """A folder's name has no type, so `10.0` and `True` are text there, and not the ids `10` and `true`."""
    spellings = {"10": "the program, which has ids='integer'"} if column.ids else {}
    by_id, by_parent, has_text = collections.defaultdict(set), collections.defaultdict(set), False
    for place, file in files.items():
        kind, _, _, value = file["columns"][at]
        if kind == "number" or _WHOLE_FLOAT.fullmatch(value or ""):
            spelling, meant = "10" if kind == "number" else "10.0", value and Decimal(value)
        elif (meant := (value or "").lower()) in ("true", "false"):
            spelling = "true" if value.islower() else "TRUE" if value.isupper() else "True"
        else:
            has_text |= bool(re.fullmatch(r"\d+(\.\d+)+", meant))
            continue
        spellings.setdefault(spelling, place)
        by_id[meant].add(spelling)
        by_parent[place.lower().rpartition(f"/{source.lower()}=")[0]].add(spelling)
    # Versions such as 8.0, 8.1 and 9 are text. A writer that makes floats of ids does so to all at once.
    has_text |= any(len(it) > 1 for it in by_parent.values())
    if has_text and all(len(it) == 1 for it in by_id.values()):
        return None
    if len(spellings) > 1:
        raise BadFiles(mismatch(source, "spelling", *list(spellings.items())[:2]))
    return next((Meaning(it, False) for it in spellings), None)


def _settle(source: str, column: Column, role: str, kinds: dict[str, str]) -> Meaning | None:
    """`kinds` has the first file with each kind of value."""
    kinds = {
        kind: place
        for kind, place in sorted(kinds.items(), key=lambda it: it[1])
        if kind not in ("absent", "null", "blank")
    }
    for kind, place in kinds.items():
        if column.unit and kind in _KINDS and kind != "text":
            raise BadFiles(f"{place}, column {source!r}: it holds {_KINDS[kind]}, which are not times")
        if role == "number" and not column.unit and kind in ("text", "uuid"):
            raise BadFiles(
                f"{place}, column {source!r}: it holds a string, not {column.dtype}; read it as "
                "`sw.data.hashed`, `key` or `time`"
            )
    if column.unit:
        return Meaning(column.unit, True)
    unified = "key" if column.is_key else {"integer": "number", "text": "text", None: None}[column.ids]
    kinds = {unified if unified and kind in ("number", "text") else kind: it for kind, it in kinds.items()}
    if len(kinds) > 1:
        raise BadFiles(mismatch(source, role, *list(kinds.items())[:2]))
    return next((Meaning(kind, column.ids is not None and kind == unified) for kind in kinds), None)
