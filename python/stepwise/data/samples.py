"""Samples of files' rows, by which a dataset recognizes rows that have been repacked into other files."""

from __future__ import annotations

import contextlib
import json
from collections.abc import Iterable, Iterator, Mapping, Sequence

from stepwise import _core
from stepwise.data.columns import Column
from stepwise.data.ledger import Sample, hash_of
from stepwise.data.survey import Survey
from stepwise.errors import StepFailed, Unavailable

_TELLING_BYTES = 3
"""A column that takes this many bytes a row, compressed, is taken to tell most rows apart."""
_FEWEST_FILES, _MOST_FILES = 8, 256
"""How many files of a pass are sampled, where not all are."""
_SAMPLED_BYTES = 256 << 20
"""Between those counts, as many are sampled as take this much. To sample a file may read the whole of it."""


class Sampler:
    """Reads a dataset's files for their samples. Columns are named by a hash of how they are read.

    The samples that are `kept` are sought too, and are numbered after all the others.
    """

    def __init__(
        self, survey: Survey, columns: Mapping[str, Column], kept: _core.Samples | None = None
    ) -> None:
        self._survey, self._kept = survey, kept or _core.Samples()
        encoded = [kind._encode(name) for name, kind in columns.items()]
        self._columns = {hash_of(it): it for it in encoded}
        self._bytes = dict(zip(map(hash_of, encoded), survey.column_bytes, strict=False))
        self._samples: dict[tuple[Sequence[int], int], Sample] = {}
        self._copies: dict[object, Sequence[int] | None] = {}

    def choose_columns(self, before: Sequence[int]) -> tuple[int, ...]:
        """Those that were sampled before if all are still read, or else all, the best to search first."""
        if before and all(it in self._columns for it in before):
            return tuple(before)
        telling = _TELLING_BYTES * max(file.rows for file in self._survey.files)
        sizes = self._bytes
        return tuple(sorted(sizes, key=lambda it: (sizes[it] < telling, abs(sizes[it] - telling))))

    def choose_files(self) -> list[int]:
        """The positions of a few files, from the first to the last, that stand for all."""
        filled = [at for at, it in enumerate(self._survey.files) if it.rows]
        count = min(max(_SAMPLED_BYTES // max(sum(self._bytes.values()), 1), _FEWEST_FILES), _MOST_FILES)
        return sorted({filled[at * (len(filled) - 1) // (count - 1)] for at in range(count)})

    def find_holder(
        self, columns: tuple[int, ...], files: Sequence[int], known: Sequence[Sample]
    ) -> int | None:
        """One of these files that holds the rows of a known sample. They may repeat each other."""
        if (key := (None, columns, *files, *known)) not in self._copies:
            self._copies[key] = self._search(columns, files, [*[(0,)] * len(files), *known])[1]
        return None if (copy := self._copies[key]) is None else files[copy[0]]

    def sample(self, columns: tuple[int, ...], files: Sequence[int]) -> list[Sample]:
        """The samples of the files at these positions. Only those that have been searched have their sums."""
        if unread := [at for at in files if (columns, at) not in self._samples]:
            with _as_a_step_would():
                found = self._survey.reader.witnesses(*self._request(columns, unread))
            self._samples |= {(columns, at): _signed([0, *it]) for at, it in zip(unread, found, strict=True)}
        return [self._samples[columns, at] for at in files]

    def find_copy(
        self, columns: tuple[int, ...], files: Sequence[int], known: Sequence[Sample]
    ) -> Sequence[int] | None:
        """The index of one of these files, and that of another or of a later sample whose rows it holds."""
        if (key := (columns, *files, *known)) not in self._copies:
            own = self.sample(columns, files)
            sums, self._copies[key] = self._search(columns, files, [*own, *known])
            for at, total, sample in zip(files, _signed(sums), own, strict=True):
                self._samples[columns, at] = (total, *sample[1:])
        return self._copies[key]

    def _search(
        self, columns: tuple[int, ...], files: Sequence[int], samples: Sequence[Sample]
    ) -> tuple[Sequence[int], Sequence[int] | None]:
        unsigned = [(it[0] % 2**64, [word % 2**64 for word in it[1:]]) for it in samples]
        with _as_a_step_would():
            return self._survey.reader.find_copy(*self._request(columns, files), unsigned, self._kept)

    def _request(self, columns: Sequence[int], files: Sequence[int]) -> tuple[str, list[str], str]:
        names = [self._survey.files[at].name for at in files]
        return self._survey.folder, names, json.dumps([self._columns[it] for it in columns])


@contextlib.contextmanager
def _as_a_step_would() -> Iterator[None]:
    """Raises what a step does that cannot read a file, so that `sw.fit` waits out an outage."""
    try:
        yield
    except TimeoutError as error:
        raise Unavailable(str(error)) from None
    except OSError as error:
        raise StepFailed(str(error), "read_batch") from None


def _signed(words: Iterable[int]) -> Sample:
    return tuple(it - (it >> 63 << 64) for it in words)
