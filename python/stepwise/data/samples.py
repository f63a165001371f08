"""Samples of files' rows, by which `only_new` recognizes rows that have been repacked into other files."""

from __future__ import annotations

import itertools
import json
from collections.abc import Mapping, Sequence

from stepwise.data.columns import Column
from stepwise.data.ledger import Sample, hash_of
from stepwise.data.survey import Survey

_MOST_COLUMNS = 8
"""The most columns of a dataset that are sampled."""
_TELLING_BYTES = 3
"""A column that takes this many bytes a row, compressed, is taken to tell most rows apart."""
_SMALL_BYTES, _SHARE = 64 << 10, 1 / 16
"""The other sampled columns take at most so many bytes of the largest file together, or so much of it."""


class Sampler:
    """Reads a few columns of a dataset's files. Columns are named by a hash of how the dataset reads them."""

    def __init__(self, survey: Survey, columns: Mapping[str, Column]) -> None:
        self._survey = survey
        encoded = [kind._encode(name) for name, kind in columns.items()]
        self._columns = {hash_of(it): it for it in encoded}
        self._bytes = dict(zip(map(hash_of, encoded), survey.column_bytes, strict=False))
        self._samples: dict[tuple[Sequence[int], int], Sample] = {}
        self._holders: dict[object, str | None] = {}

    def choose_columns(self, before: Sequence[int]) -> tuple[int, ...]:
        """Those that were sampled before if all are still read, or else one that tells and the smallest."""
        if before and all(it in self._columns for it in before):
            return tuple(before)
        by_size = sorted(self._bytes, key=self._bytes.__getitem__)
        telling = _TELLING_BYTES * max(file.rows for file in self._survey.files)
        first = next((it for it in by_size if self._bytes[it] >= telling), by_size[-1])
        by_size.remove(first)
        budget = max(_SMALL_BYTES, _SHARE * sum(self._bytes.values()))
        count = sum(total <= budget for total in itertools.accumulate(map(self._bytes.__getitem__, by_size)))
        return (first, *by_size[:count])[:_MOST_COLUMNS]

    def sample(self, columns: tuple[int, ...], files: Sequence[int]) -> list[Sample]:
        """The samples of the files at these positions."""
        if unread := [at for at in files if (columns, at) not in self._samples]:
            found = self._survey.reader.sample(*self._request(columns, unread))
            self._samples |= {(columns, at): tuple(it) for at, it in zip(unread, found, strict=True)}
        return [self._samples[columns, at] for at in files]

    def find(self, columns: tuple[int, ...], files: Sequence[int], samples: Sequence[Sample]) -> str | None:
        """The name of one of these files that holds a sample's rows."""
        if (key := (columns, *files, *samples)) not in self._holders:
            self._holders[key] = self._survey.reader.find_sampled(*self._request(columns, files), samples)
        return self._holders[key]

    def _request(self, columns: Sequence[int], files: Sequence[int]) -> tuple[str, list[str], str]:
        names = [self._survey.files[at].name for at in files]
        return self._survey.folder, names, json.dumps([self._columns[it] for it in columns])
