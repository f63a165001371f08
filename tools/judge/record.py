"""The record of a run, from which alone it is judged.

    options.json
    site.jsonl               what was done to the cluster, and what became of its nodes and of the clients
    WORKLOAD/CLIENT.jsonl    the calls of one client, or of several that each give their name

A call has a line before it is made and another when it ends, so one that hangs, or whose client is killed,
still shows. Times are this machine's monotonic ones.
"""

import bz2
import contextlib
import dataclasses
import itertools
import json
import os
import time
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any

import stepwise as sw
from judge.options import Options

OPTIONS, SITE = "options.json", "site.jsonl"


def failure(error: BaseException) -> dict[str, Any]:
    told = {
        "outcome": type(error).__name__,
        "message": str(error),
        "typed": isinstance(error, sw.Error),
        "maybe": isinstance(error, sw.OutcomeUnknown),
    }
    if isinstance(error, sw.StepsLost):
        told["losses"] = [vars(loss) for loss in error.losses]
    if isinstance(error, sw.ResultExpired):
        told["step"] = error.step
    return told


class Recorder:
    """Appends calls to one file. Any thread may use it."""

    def __init__(self, path: Path) -> None:
        self._file = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)
        self._ids = itertools.count(1)

    def begin(self, op: str, **sent: Any) -> int:
        self._write({"id": (call := next(self._ids)), "op": op, "start": time.monotonic(), **sent})
        return call

    def end(self, call: int, **told: Any) -> None:
        self._write({"id": call, "end": time.monotonic(), "outcome": "ok", **told})

    def note(self, op: str, **fields: Any) -> None:
        """Records what has already ended."""
        now = time.monotonic()
        self.begin(op, **{"start": now, "end": now, "outcome": "ok", **fields})

    def finish(self, call: int, wait: Callable[[], Any], show: Callable[[Any], dict] | None = None) -> Any:
        """Returns what `wait` returns, or the exception that it raises."""
        try:
            value = wait()
            told = show(value) if show else {}
        except Exception as error:
            value, told = error, failure(error)
        self.end(call, **told)
        return value

    @contextlib.contextmanager
    def call(self, op: str, **sent: Any) -> Iterator[dict]:
        """Records the block, with what it adds to the entry and the error that it raises."""
        entry = {"start": time.monotonic(), **sent}
        call = self.begin(op, **entry)
        try:
            yield entry
            entry["outcome"] = "ok"
        except BaseException as error:
            entry |= failure(error)
            raise
        finally:
            self.end(call, **entry)

    def _write(self, fields: dict) -> None:
        os.write(self._file, json.dumps(fields, separators=(",", ":"), default=str).encode() + b"\n")


def is_ok(call: dict) -> bool:
    return call.get("outcome") == "ok"


def by_end(calls: Iterable[dict]) -> list[dict]:
    """Those that ended, in that order."""
    return sorted((call for call in calls if "end" in call), key=lambda call: call["end"])


def timeline(calls: list[dict]) -> list[tuple[bool, dict]]:
    """Each call twice, in order of time: as it starts (False) and as it ends (True)."""
    events = [(call[edge], edge == "end", call) for call in calls for edge in ("start", "end")]
    return [event[1:] for event in sorted(events, key=lambda event: event[:2])]


def read(path: Path, client: str = "") -> list[dict]:
    """One file's calls, in the order made. One that never ended has no `outcome`."""
    data, calls = path.read_bytes(), {}
    for line in (bz2.decompress(data) if path.suffix == ".bz2" else data).split(b"\n")[:-1]:
        fields = json.loads(line)
        calls.setdefault(fields["id"], {"client": client}).update(fields)
    return list(calls.values())


def read_all(folder: Path) -> list[dict]:
    paths = sorted([*folder.rglob("*.jsonl"), *folder.rglob("*.jsonl.bz2")])
    return [it for path in paths for it in read(path, str(path.relative_to(folder)).split(".jsonl")[0])]


def pack(folder: Path) -> None:
    """Compresses a workload's calls, so that they can be carried home."""
    for path in list(folder.rglob("*.jsonl")):
        path.with_name(f"{path.name}.bz2").write_bytes(bz2.compress(path.read_bytes()))
        path.unlink()


@dataclasses.dataclass
class Record:
    options: Options
    site: list[dict]
    calls: dict[str, list[dict]]
    """Those of each workload."""


def load(folder: Path) -> Record:
    options = Options(**json.loads((folder / OPTIONS).read_text()))
    calls = {name: read_all(folder / name) for name in options.workloads}
    return Record(options, read(folder / SITE, "operator"), calls)
