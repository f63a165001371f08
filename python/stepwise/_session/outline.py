"""A workspace's history, in the room that its loops take however many steps they have run.

Keys that count upwards are given once for each series. All the keys of a series are of one kind, so the first
or the last step of any kind is among the series' ends.
"""

from __future__ import annotations

import bisect
import functools
import re
from collections.abc import Callable, Iterable, Iterator, Sequence
from typing import NamedTuple

from stepwise._session.records import Commit

_LAST_NUMBER = re.compile(r"([0-9]{1,19})[^0-9]*\Z")


class Numbers:
    """A set of natural numbers, kept as ranges."""

    def __init__(self, ranges: Iterable[range] = ()) -> None:
        self._ranges: list[range] = []
        for it in sorted(filter(None, ranges), key=lambda it: it.start):
            if self._ranges and it.start <= (last := self._ranges[-1]).stop:
                self._ranges[-1] = range(last.start, max(last.stop, it.stop))
            else:
                self._ranges.append(it)

    def __contains__(self, number: int) -> bool:
        after = bisect.bisect_right(self._ranges, number, key=lambda it: it.start)
        return after > 0 and number in self._ranges[after - 1]

    def __iter__(self) -> Iterator[int]:
        return (number for it in self._ranges for number in it)

    def __len__(self) -> int:
        return sum(map(len, self._ranges))

    def __or__(self, other: Numbers) -> Numbers:
        return Numbers(self._ranges + other._ranges)

    def last(self) -> int:
        return self._ranges[-1][-1]

    def nth_missing(self, n: int) -> int:
        """Of the natural numbers that it lacks, the one that has `n` before it."""
        for it in self._ranges:
            if it.start > n:
                break
            n += len(it)
        return n


class Series(NamedTuple):
    """Keys that differ only in their last number, which counts upwards as their steps do."""

    head: str
    width: int
    """The digits in that number."""
    tail: str
    numbers: range
    first_step: int
    last_step: int

    def key(self, number: int) -> str:
        return f"{self.head}{number:0{self.width}}{self.tail}"


def split(key: str) -> tuple[tuple[str, int, str], int]:
    """The head, the width and the tail of the series that a key could be in, and its number."""
    found = _LAST_NUMBER.search(key)
    start, end = found.span(1) if found else (0, 0)
    return (key[:start], end - start, key[end:]), int(key[start:end] or 0)


class Remade(NamedTuple):
    """A variable that has the name of one which steps had used, and which was then dropped."""

    name: str
    dropped_after: int
    is_unused: bool
    """Whether it is known that no step has read or written the new variable."""


class Outline:
    """The steps that stood at one moment. `part(after, last)` gives that of the steps between two of them."""

    def __init__(
        self,
        series: list[Series],
        single: list[Commit],
        steps: Numbers,
        part: Callable[[int, int], Outline] | None,
        last_loss: int = 0,
        remade: Sequence[Remade] = (),
    ) -> None:
        self.series, self.steps, self._part, self.remade = series, steps, part, remade
        self._single = single
        """The steps that are in no series, in order."""
        self.last_loss = last_loss
        """The generation that the workspace's last loss had begun, or 0."""

    @staticmethod
    def of(commits: list[Commit], last_loss: int = 0, remade: Sequence[Remade] = ()) -> Outline:
        """That of a whole history, with no series."""
        steps = Numbers(range(step, step + 1) for step, _ in commits)
        return Outline([], commits, steps, None, last_loss, remade)

    @functools.cached_property
    def ends(self) -> list[Commit]:
        """The first and the last step of each series, and those of none, in order."""
        firsts = (Commit(it.first_step, it.key(it.numbers[0])) for it in self.series)
        lasts = (Commit(it.last_step, it.key(it.numbers[-1])) for it in self.series)
        return sorted([*self._single, *firsts, *lasts])

    def has_key(self, key: str) -> bool:
        stem, number = split(key)
        return key in self._single_keys or number in self._numbers.get(stem, ())

    def counted(self, head: str, tail: str = "") -> Numbers:
        """The numbers that keys have between these two texts, where they have no leading zero."""
        single = (split(key) for _, key in self._single if key.startswith(head) and key.endswith(tail))
        found = [*((it[:3], it.numbers) for it in self.series), *((it, range(n, n + 1)) for it, n in single)]
        return Numbers(
            range(max(numbers.start, 0 if width == 1 else 10 ** (width - 1)), numbers.stop)
            for (its_head, width, its_tail), numbers in found
            if width and (its_head, its_tail) == (head, tail)
        )

    def after(self, step: int) -> Outline:
        """That of the later steps."""
        return self._between(step, self.steps.last() if self.steps else 0)

    def until(self, step: int) -> Outline:
        """That of one of its steps and all the earlier ones."""
        assert step in self.steps, "only a step that stands has steps before it"
        return self._between(0, step)

    def _between(self, after: int, last: int) -> Outline:
        series = [it for it in self.series if it.last_step > after and it.first_step <= last]
        if any(it.first_step <= after or it.last_step > last for it in series):
            assert self._part is not None, "only a leader gives series"
            return self._part(after, last)
        single = [it for it in self._single if after < it.step <= last]
        steps = (range(max(it.start, after + 1), min(it.stop, last + 1)) for it in self.steps._ranges)
        return Outline(series, single, Numbers(steps), self._part)

    @functools.cached_property
    def _single_keys(self) -> set[str]:
        return {key for _, key in self._single}

    @functools.cached_property
    def _numbers(self) -> dict[tuple[object, ...], Numbers]:
        ranges: dict[tuple[object, ...], list[range]] = {}
        for it in self.series:
            ranges.setdefault(it[:3], []).append(it.numbers)
        return {stem: Numbers(its) for stem, its in ranges.items()}
