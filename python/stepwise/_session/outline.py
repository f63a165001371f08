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
    """The digits in that number, which are none if the key has no number."""
    tail: str
    numbers: range
    first_step: int
    last_step: int

    @staticmethod
    def like(key: str, numbers: range | None, first_step: int, last_step: int) -> Series:
        """That of the keys which are like this one but for their numbers; or with none, of this one alone."""
        found = _LAST_NUMBER.search(key)
        start, end = found.span(1) if found else (0, 0)
        own = int(key[start:end] or 0)
        return Series(
            key[:start], end - start, key[end:], numbers or range(own, own + 1), first_step, last_step
        )

    def key(self, number: int) -> str:
        return f"{self.head}{number:0{self.width}}{self.tail}" if self.width else self.tail

    def keys_from_the_last(self) -> Iterator[str]:
        return map(self.key, reversed(self.numbers))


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
        steps: Numbers,
        part: Callable[[int, int], Outline],
        last_loss: int = 0,
        remade: Sequence[Remade] = (),
    ) -> None:
        self.series, self.steps, self._part, self.remade = series, steps, part, remade
        self.last_loss = last_loss
        """The generation that the workspace's last loss had begun, or 0."""

    @staticmethod
    def of(commits: list[Commit], last_loss: int = 0, remade: Sequence[Remade] = ()) -> Outline:
        """That of a whole history, with a series for each step."""
        series = [Series.like(key, None, step, step) for step, key in commits]

        def part(after: int, last: int) -> Outline:
            return Outline.of([it for it in commits if after < it.step <= last])

        return Outline(series, Numbers(range(step, step + 1) for step, _ in commits), part, last_loss, remade)

    @functools.cached_property
    def ends(self) -> list[Commit]:
        """The first and the last step of each series, in order."""
        keys = {it.first_step: it.key(it.numbers[0]) for it in self.series}
        keys |= {it.last_step: it.key(it.numbers[-1]) for it in self.series if it.last_step not in keys}
        return list(map(Commit._make, sorted(keys.items())))

    def has_key(self, key: str) -> bool:
        wanted = Series.like(key, None, 0, 0)
        return wanted.numbers.start in self._numbers.get(wanted[:3], ())

    def counted(self, head: str, tail: str = "") -> Numbers:
        """The numbers that keys have between these two texts, where they have no leading zero."""
        found = (it for it in self.series if (it.head, it.tail) == (head, tail) and it.width)
        least = {1: 0}
        return Numbers(
            range(max(it.numbers.start, least.get(it.width, 10 ** (it.width - 1))), it.numbers.stop)
            for it in found
        )

    def after(self, step: int) -> Outline:
        """That of the later steps."""
        return self._between(step, self.ends[-1].step if self.ends else 0)

    def until(self, step: int) -> Outline:
        """That of one of its steps and all the earlier ones."""
        assert step in self.steps, "only a step that stands has steps before it"
        return self._between(0, step)

    def _between(self, after: int, last: int) -> Outline:
        series = [it for it in self.series if it.last_step > after and it.first_step <= last]
        if any(it.first_step <= after or it.last_step > last for it in series):
            return self._part(after, last)
        steps = (range(max(it.start, after + 1), min(it.stop, last + 1)) for it in self.steps._ranges)
        return Outline(series, Numbers(steps), self._part)

    @functools.cached_property
    def _numbers(self) -> dict[tuple[object, ...], Numbers]:
        ranges: dict[tuple[object, ...], list[range]] = {}
        for it in self.series:
            ranges.setdefault(it[:3], []).append(it.numbers)
        return {stem: Numbers(its) for stem, its in ranges.items()}
