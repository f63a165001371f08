"""A run in a small file, so that it can be checked after its machines have gone, and on another."""

from __future__ import annotations

import dataclasses
import hashlib
import json
from collections.abc import Iterator, Sequence
from pathlib import Path
from typing import Any

import numpy as np

import stepwise as sw
from stepwise.bench.job import Client, Tasks
from stepwise.bench.options import Options
from stepwise.bench.rows_on_disk import trained
from stepwise.bench.training import DRAIN, Record, parse_key
from stepwise.bench.verify import chunks, order_differences, repeatable_variables, replay, sample_stride

PRIVATE_OPTIONS = {"connect", "credentials", "data", "store", "input_folder", "record", "trace"}


def write(path: str, session: sw.Session, options: Options, tasks: Tasks, record: Record) -> None:
    """Writes the committed order with a hash of each step's fetches, and a hash of each variable."""
    history, seen = trained(session.history()), {result.key: result for _, result in record.seen}
    flaws, steps = list(order_differences(history, record)), []
    for number, key in history:
        result = seen.get(key)
        if (result is None or result.step != number) and parse_key(key)[1] != DRAIN:
            flaws.append(f"step {number} committed, but its client saw {result}")
        steps.append([number, *parse_key(key), None if result is None else _fetches_hash(result)])
    settings = {
        key: value for key, value in dataclasses.asdict(options).items() if key not in PRIVATE_OPTIONS
    }
    recording = {
        "options": settings,
        "tasks": dataclasses.asdict(tasks),
        "flaws": flaws,
        "steps": steps,
        "variables": _variable_hashes(session, options.record_mb),
    }
    Path(path).write_text(json.dumps(recording, separators=(",", ":")))


class Recording:
    """A file that `write` made."""

    def __init__(self, path: str) -> None:
        self._fields = json.loads(Path(path).read_text())
        settings = {
            key: value for key, value in self._fields["options"].items() if key not in PRIVATE_OPTIONS
        }
        self.options, self.tasks = Options(**settings), Tasks(**self._fields["tasks"])
        self.steps: list[list[Any]] = self._fields["steps"]

    def differences(self, clients: Sequence[Client], progress: bool | None) -> Iterator[str]:
        """Replays the order through the serial interpreter, and tells how the run differed."""
        yield from self._fields["flaws"]
        with sw.serial() as serial:
            order = [(client, index) for _, client, index, _ in self.steps]
            for (number, _, index, fetches), result in zip(
                self.steps, replay(serial, clients, order, progress), strict=True
            ):
                if index != DRAIN and _fetches_hash(result) != fetches:
                    yield f"step {number} fetched other values than the serial run"
            held, expected = self._fields["variables"], _variable_hashes(serial, self.options.record_mb)
        for name in sorted(held.keys() | expected.keys()):
            if held.get(name) != expected.get(name):
                yield f"variable {name!r} differs"

    def share_hashed(self) -> float:
        """The least share of any variable's rows that its hash covers."""
        return min((1 / hashed["stride"] for hashed in self._fields["variables"].values()), default=1.0)


def _fetches_hash(result: sw.Result) -> str:
    digest = hashlib.sha256()
    for name, value in sorted(result.items()):
        digest.update(f"{name} {value.dtype} {value.shape}".encode() + value.tobytes())
    return digest.hexdigest()[:16]


def _variable_hashes(session: sw.Session, most_mb: float) -> dict[str, dict[str, Any]]:
    """Reads pass through the leader, so of a variable larger than `most_mb` only every nth row is hashed."""
    hashes = {}
    for variable in repeatable_variables(session):
        name, shape = variable.name, variable.shape
        stride = sample_stride(variable.dtype, shape, most_mb)
        digest = hashlib.sha256(f"{variable.dtype} {shape}".encode())
        for rows in chunks(variable.dtype, shape, stride):
            digest.update(np.ascontiguousarray(session.read(name, rows)).data)
        hashes[name] = {"stride": stride, "sha256": digest.hexdigest()}
    return hashes
