"""Holds a run to the serial interpreter, bit for bit."""

from __future__ import annotations

import hashlib
import math
import re
from collections.abc import Iterator, Sequence

import numpy as np
from tqdm.auto import tqdm

import stepwise as sw
from stepwise._session.pending import own_drain
from stepwise.bench.job import Client
from stepwise.bench.options import Options
from stepwise.bench.rows_on_disk import trained
from stepwise.bench.training import DRAIN, Record, parse_key

CHUNK_BYTES = 64 << 20
LARGEST_WHOLE_MB = 4096
"""Reads pass through the leader, so a larger variable is checked by a sample of its rows."""


def differences(
    session: sw.Session, clients: Sequence[Client], record: Record, options: Options
) -> Iterator[str]:
    """Replays the committed order, and tells of each way in which the cluster's run differs from it."""
    history = trained(session.history())
    yield from order_differences(history, record)
    seen = {result.key: result for _, result in record.seen}
    with sw.serial() as serial:
        results = replay(serial, clients, [parse_key(key) for _, key in history], options.progress)
        for (number, key), expected in zip(history, results, strict=True):
            got = seen.get(key)
            if parse_key(key)[1] == DRAIN:
                continue
            if got is None or got.step != number:
                yield f"step {number} committed, but its client saw {got}"
                continue
            for name, value in expected.items():
                if not _identical(got[name], value):
                    yield f"step {number} fetched {name} = {got[name]}, and the serial run {value}"
        yield from _variable_differences(session, serial, options.record_mb)


def replay(
    serial: sw.Session, clients: Sequence[Client], order: Sequence[tuple[int, int]], progress: bool | None
) -> Iterator[sw.Result]:
    """Runs steps, each given by its client and its index among that client's."""
    steps = [serial.compile(fetch=client.fetch, updates=client.updates) for client in clients]
    hidden = None if progress is None else not progress
    for client, index in tqdm(order, "Replaying", unit="step", disable=hidden):
        make = clients[client].feeds
        if index == DRAIN:
            yield serial.compile(updates=own_drain(steps[client])[0]).run()
        else:
            yield steps[client].run(make and make(index))


def repeatable_variables(session: sw.Session) -> list[sw.VariableInfo]:
    """All but those that say where and when a dataset's files were written, which each run does anew."""
    return [it for it in session.variables() if not re.fullmatch(r"clicks\d+/(order|files\d+)", it.name)]


def final_hash(session: sw.Session, sample_mb: float) -> str:
    """Covers every bit of the rows that are checked, so that runs of as many steps can be compared."""
    digest = hashlib.sha256()
    for variable in sorted(repeatable_variables(session), key=lambda variable: variable.name):
        for rows in _checked_chunks(variable.dtype, variable.shape, sample_mb):
            digest.update(session.read(variable.name, rows).tobytes())
    return digest.hexdigest()[:32]


def share_checked(session: sw.Session, sample_mb: float) -> float:
    """The least share of any variable's rows that `differences` and `final_hash` cover."""
    return 1 / max((_checked_stride(v.dtype, v.shape, sample_mb) for v in session.variables()), default=1)


def sample_stride(dtype: np.dtype, shape: Sequence[int], most_mb: float) -> int:
    """How far apart rows must be, for a sample of at most `most_mb`."""
    return max(1, math.ceil(math.prod(shape) * dtype.itemsize / (most_mb * 1e6)))


def _checked_stride(dtype: np.dtype, shape: Sequence[int], sample_mb: float) -> int:
    return 1 if sample_stride(dtype, shape, LARGEST_WHOLE_MB) == 1 else sample_stride(dtype, shape, sample_mb)


def _checked_chunks(dtype: np.dtype, shape: Sequence[int], sample_mb: float) -> list[slice | None]:
    return chunks(dtype, shape, _checked_stride(dtype, shape, sample_mb))


def chunks(dtype: np.dtype, shape: Sequence[int], stride: int = 1) -> list[slice | None]:
    """Every `stride`th row of a variable, in pieces that are small enough to read."""
    length = stride * max(1, CHUNK_BYTES // max(1, math.prod(shape[1:]) * dtype.itemsize))
    return [slice(start, start + length, stride) for start in range(0, shape[0], length)] if shape else [None]


def order_differences(history: Sequence[tuple[int, str]], record: Record) -> Iterator[str]:
    """Each client's steps must be there once each, and in its order."""
    order = [found for _, key in history if (found := parse_key(key))[1] != DRAIN]
    for client, report in enumerate(record.reports):
        if [index for owner, index in order if owner == client] != list(range(report.steps)):
            yield f"the history does not hold client {client}'s {report.steps} steps once each and in order"


def _variable_differences(session: sw.Session, serial: sw.Session, sample_mb: float) -> Iterator[str]:
    held, expected = ({v.name: (v.dtype, v.shape) for v in side.variables()} for side in (session, serial))
    if held != expected:
        yield f"the cluster has the variables {held}, and the serial run {expected}"
        return
    for name, (dtype, shape) in expected.items():
        for rows in _checked_chunks(dtype, shape, sample_mb):
            if not _identical(session.read(name, rows), serial.read(name, rows)):
                yield f"variable {name!r} differs" + (f" in rows {rows.start} to {rows.stop}" if rows else "")


def _identical(a: np.ndarray, b: np.ndarray) -> bool:
    return (a.dtype, a.shape) == (b.dtype, b.shape) and a.tobytes() == b.tobytes()
