"""Holds a run to the serial interpreter, bit for bit."""

from __future__ import annotations

import hashlib
import math
from collections.abc import Iterator, Sequence

import numpy as np
from tqdm.auto import tqdm

import stepwise as sw
from stepwise.bench.job import Client
from stepwise.bench.training import Record, parse_key

CHUNK_BYTES = 64 << 20


def differences(
    session: sw.Session, clients: Sequence[Client], record: Record, progress: bool | None
) -> Iterator[str]:
    """Replays the committed order, and tells of each way in which the cluster's run differs from it."""
    history = session.history()
    yield from order_differences(history, record)
    seen = {result.key: result for _, result in record.seen}
    with sw.serial() as serial:
        results = replay(serial, clients, [parse_key(key) for _, key in history], progress)
        for (number, key), expected in zip(history, results, strict=True):
            got = seen.get(key)
            if got is None or got.step != number:
                yield f"step {number} committed, but its client saw {got}"
                continue
            for name, value in expected.items():
                if not _identical(got[name], value):
                    yield f"step {number} fetched {name} = {got[name]}, and the serial run {value}"
        yield from _variable_differences(session, serial)


def replay(
    serial: sw.Session, clients: Sequence[Client], order: Sequence[tuple[int, int]], progress: bool | None
) -> Iterator[sw.Result]:
    """Runs steps, each given by its client and its index among that client's."""
    steps = [serial.compile(fetch=client.fetch, updates=client.updates) for client in clients]
    hidden = None if progress is None else not progress
    for client, index in tqdm(order, "Replaying", unit="step", disable=hidden):
        make = clients[client].feeds
        yield steps[client].run(make and make(index))


def final_hash(session: sw.Session) -> str:
    """Stands for every bit of every variable, so that two runs of as many steps can be compared."""
    digest = hashlib.sha256()
    for variable in sorted(session.variables(), key=lambda variable: variable.name):
        for rows in chunks(variable.dtype, variable.shape):
            digest.update(session.read(variable.name, rows).tobytes())
    return digest.hexdigest()[:32]


def chunks(dtype: np.dtype, shape: Sequence[int], stride: int = 1) -> list[slice | None]:
    """Every `stride`th row of a variable, in pieces that are small enough to read."""
    length = stride * max(1, CHUNK_BYTES // max(1, math.prod(shape[1:]) * dtype.itemsize))
    return [slice(start, start + length, stride) for start in range(0, shape[0], length)] if shape else [None]


def order_differences(history: Sequence[tuple[int, str]], record: Record) -> Iterator[str]:
    """Each client's steps must be there once each, and in its order."""
    order = [parse_key(key) for _, key in history]
    for client, report in enumerate(record.reports):
        if [index for owner, index in order if owner == client] != list(range(report.steps)):
            yield f"the history does not hold client {client}'s {report.steps} steps once each and in order"


def _variable_differences(session: sw.Session, serial: sw.Session) -> Iterator[str]:
    held, expected = ({v.name: (v.dtype, v.shape) for v in side.variables()} for side in (session, serial))
    if held != expected:
        yield f"the cluster has the variables {held}, and the serial run {expected}"
        return
    for name, (dtype, shape) in expected.items():
        for rows in chunks(dtype, shape):
            if not _identical(session.read(name, rows), serial.read(name, rows)):
                yield f"variable {name!r} differs" + (f" in rows {rows.start} to {rows.stop}" if rows else "")


def _identical(a: np.ndarray, b: np.ndarray) -> bool:
    return (a.dtype, a.shape) == (b.dtype, b.shape) and a.tobytes() == b.tobytes()
