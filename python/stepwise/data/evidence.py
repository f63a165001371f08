"""Seeks the rows of every taken file in new ones, at a cost that hardly grows with their number.

A compaction writes its file before it deletes the old ones, so nothing else would show it in time. A file's
sample is committed with it. Any that has none, as after a nightly job, gets one before another file is taken.
"""

from __future__ import annotations

import base64
from collections.abc import Callable, Iterable, Mapping, Sequence

import numpy as np

from stepwise import _core
from stepwise.data.columns import Column
from stepwise.data.samples import Sampler
from stepwise.data.survey import File, Survey
from stepwise.data.taken import Record

Digest = int | None


class Evidence:
    """The samples that some records add up to."""

    def __init__(self, columns: Mapping[str, Column]) -> None:
        self._columns, self._sampled = columns, tuple[int, ...]()
        self._held: set[Digest] = set()
        self._lacking: dict[Digest, None] = {}
        self._unindexed: dict[Digest, str] = {}
        self._index, self._indexed = _core.Samples(), list[Digest]()

    def add(self, record: Record) -> None:
        if record.sampled:
            self._lacking |= dict.fromkeys(self._held)
            self._sampled, self._held, self._unindexed = record.sampled, set(), {}
            self._index, self._indexed = _core.Samples(), []
        self._lacking |= {it.digest: None for it in record.files if it.rows and it.digest not in self._held}
        for digest, sample in record.samples:
            self._lacking.pop(digest, None)
            self._held.add(digest)
            self._unindexed[digest] = sample

    def other_columns(self, new: Survey) -> tuple[int, ...]:
        """Those to sample from now on, unless they stay the same."""
        chosen = Sampler(new, self._columns).choose_columns(self._sampled)
        return () if chosen == self._sampled else chosen

    def lacking(self, is_expected: Callable[[Digest], bool], most: int) -> list[Digest]:
        """Some of the files that have no sample."""
        found = list[Digest]()
        for digest in list(self._lacking):
            if not is_expected(digest):
                del self._lacking[digest]
            elif len(found) < most:
                found.append(digest)
            else:
                break
        return found

    def sample(self, new: Survey, files: Sequence[File], asked: Iterable[Digest]) -> Record:
        """A record with the samples of these files. The others that were asked for have changed or gone."""
        samples = Sampler(new._replace(files=list(files)), self._columns).sample(
            self._sampled, range(len(files))
        )
        for digest in asked:
            del self._lacking[digest]
        return Record(0, samples=_encoded(files, samples))

    def search(
        self, new: Survey, segment: Record, is_expected: Callable[[Digest], bool]
    ) -> tuple[Record, tuple[File, Digest] | None]:
        """The segment with its samples; and any of its files that has another's rows, with that digest."""
        wanted = {digest: it for digest, it in self._unindexed.items() if is_expected(digest)}
        self._index.add([base64.b64decode(it) for it in wanted.values()])
        self._held -= self._unindexed.keys() - wanted.keys()
        self._indexed += wanted
        self._unindexed.clear()
        files, own = segment.files, range(len(segment.files))
        sampler = Sampler(new._replace(files=list(files)), self._columns, self._index)
        if (copy := sampler.find_copy(self._sampled, own, [])) is None:
            return segment._replace(samples=_encoded(files, sampler.sample(self._sampled, own))), None
        other = files[copy[1]].digest if copy[1] in own else self._indexed[copy[1] - len(own)]
        return segment, (files[copy[0]], other)


def _encoded(files: Sequence[File], samples: Sequence[Sequence[int]]) -> tuple[tuple[Digest, str], ...]:
    texts = (base64.b64encode(np.array(it, "<i8").tobytes()).decode() for it in samples)
    return tuple(zip((it.digest for it in files), texts, strict=True))
