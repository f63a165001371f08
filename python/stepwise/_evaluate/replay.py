"""Gives an evaluation's batches a second time, though their source may be a stream that only reads on."""

from __future__ import annotations

import hashlib
import pickle
from collections.abc import Iterable, Iterator
from typing import Any

from stepwise._fit.batches import length_of
from stepwise._session.step import Feeds
from stepwise.errors import InvalidRequest

REPLAYED_BYTES = 256 << 20
"""`sw.evaluate` keeps copies of an iterable's first batches up to this size, in case it must start again."""


def refusal() -> InvalidRequest:
    """For batches that can be gone through only once."""
    return InvalidRequest(
        "other steps are changing the workspace, and an iterator's batches cannot be had again: "
        "pass checkpoint=session.save(), or a list"
    )


class Replay:
    """A first pass, which may be broken off, and then a whole one."""

    def __init__(self, batches: Iterable[Feeds]) -> None:
        self._batches = batches
        self._rest: Iterator[Feeds] | None = None
        self._drawn: list[tuple[list[Any], bytes]] | None = []
        """Each batch's keys and a copy of its values. None once they cannot all be kept."""
        self._bytes = 0
        self._digests: list[bytes] = []
        """Those of the copies, once they have been let go."""

    def __iter__(self) -> Iterator[Feeds]:
        if self._rest is None:
            self._rest = iter(self._batches)
            return map(self._keep, self._rest)
        return self._afresh() if self._drawn is None else self._replayed(self._drawn, self._rest)

    def _keep(self, batch: Feeds) -> Feeds:
        if self._drawn is not None:
            if copy := _copy_of(batch):
                self._drawn.append((list(batch), copy))
            self._bytes += len(copy)
            if not copy or self._bytes > REPLAYED_BYTES:
                self._digests, self._drawn = [hashlib.sha256(it).digest() for _, it in self._drawn], None
        return batch

    def _replayed(self, drawn: list[tuple[list[Any], bytes]], rest: Iterator[Feeds]) -> Iterator[Feeds]:
        for keys, copy in drawn:
            yield dict(zip(keys, pickle.loads(copy), strict=True))
        yield from rest

    def _afresh(self) -> Iterator[Feeds]:
        """Its length must show that the source has begun again, or if it has none, its first batches."""
        length, count = length_of(self._batches), 0
        first = self._digests if length is None else []
        if length is None and not first:
            raise refusal()
        for count, batch in enumerate(self._batches, 1):
            if count <= len(first) and hashlib.sha256(_copy_of(batch)).digest() != first[count - 1]:
                raise refusal()
            yield batch
        if count < len(first) or length not in (None, count):
            raise refusal()


def _copy_of(batch: Feeds) -> bytes:
    """Its values, or nothing if they cannot be copied."""
    try:
        # A slice of a PyTorch tensor would be pickled with all the rest of it.
        values = [it.detach().clone() if hasattr(it, "untyped_storage") else it for it in batch.values()]
        return pickle.dumps(values, pickle.HIGHEST_PROTOCOL)
    except (pickle.PicklingError, TypeError, AttributeError):
        return b""
