"""When faults strike: in storms, within which they overlap and hit recoveries, with a calm after each."""

from __future__ import annotations

import heapq
import itertools
import random
import time
from collections.abc import Sequence
from functools import cached_property
from typing import ClassVar

from judge.faults.driver import ANY_COPIES, ONE_COPY, Driver, Kind
from judge.faults.storms.courses import FAULTS, MOVES, ON_NO_MACHINE, ON_ONE_MACHINE, Course
from judge.faults.storms.strike import Strike
from judge.needs import Need
from judge.site import Site
from judge.workload import Workload

STORM_SIZES = (1, 2, 3, 4, 6, 8)
MEAN_GAP_SECONDS = 1.2
CALM_SECONDS = 1.0
RECOVERY_SECONDS = 60
"""How long after everything has healed a workspace may take to commit again."""


class Storms(Driver):
    """Faults of every sort that overlap, each for a time of its own, with a calm after each storm.

    A seed fixes the faults and their order. What they hit depends on real timing too.
    """

    KINDS: ClassVar = {name: Kind(ANY_COPIES, fault.needs) for name, fault in FAULTS.items()}

    def __init__(self, site: Site, workloads: Sequence[Workload]) -> None:
        super().__init__(site, workloads)
        self._has_harmed = False
        self._shards_roam = any(kind in MOVES for kind in self.kinds)
        self._due: list[tuple[float, int, Course]] = []
        self._entries: dict[Course, list[int]] = {}
        self._order = itertools.count()

    @cached_property
    def _survivable(self) -> bool:
        """Whether each storm harms one machine at most, so that no fault excuses a rollback of two copies."""
        return self.options.survivable or not self.can(Need.ROLLBACKS)

    def usual_kinds(self) -> list[str]:
        if self._survivable:
            return [*ON_ONE_MACHINE, *ON_NO_MACHINE]
        return [kind for kind in FAULTS if self.options.copies or kind not in MOVES]

    def kind(self, name: str) -> Kind:
        if self._survivable and name not in (*ON_ONE_MACHINE, *ON_NO_MACHINE):
            raise ValueError(f"copies cannot be sure to survive {name}")
        return Kind(ONE_COPY if self._survivable else ANY_COPIES, FAULTS[name].needs)

    def run(self) -> None:
        """Goes on until it has had enough of both time and faults, or until a calm brings no recovery."""
        struck, faults, end = 0, self.options.least_faults, time.monotonic() + self.options.seconds
        while self._calm() and (struck < faults or time.monotonic() < end):
            for master in self.cluster.masters:
                master.copy_disk()
            self._pass(CALM_SECONDS)
            self._has_harmed = False
            for _ in range(self.rng.choice(STORM_SIZES)):
                self._strike()
                struck += 1
                self._pass(self.rng.expovariate(1 / MEAN_GAP_SECONDS))
            while self._due:
                self._pass(0.05)

    def _strike(self) -> None:
        kinds = self.kinds
        if self._survivable and (self._has_harmed or not self.is_whole()):
            kinds = [kind for kind in kinds if kind in ON_NO_MACHINE] or MOVES
        kind = self.rng.choices(kinds, [FAULTS[kind].weight for kind in kinds])[0]
        self._has_harmed |= kind in ON_ONE_MACHINE
        strike = Strike(self.cluster, random.Random(self.rng.random()), self.options.longest_fault)
        at, course = time.monotonic(), FAULTS[kind].course(strike)
        seconds = self._advance(course)
        self._entries[course] = self._begin_entries(kind, strike, at, seconds)

    def _begin_entries(self, kind: str, strike: Strike, at: float, seconds: float) -> list[int]:
        # Once shards roam, any machine may hold some.
        may_hold = self._shards_roam and any(name.startswith("machine") for name in strike.targets)
        may_lose = self.kind(kind).may_lose * (strike.may_lose_steps or (may_hold and kind not in MOVES))
        facts = {"may_lose": may_lose, "targets": strike.targets, "seconds": seconds}
        entries = [self.begin_fault(kind, start=at, unsettled=True, **facts)]
        if strike.harm:
            spares = not may_lose and not any(name.startswith("master") for name in strike.targets)
            harm = {"kind": strike.harm, "nodes": strike.targets, "spares_shards": spares}
            entries.append(self.record.begin("harm", start=at, **harm))
        if kind.endswith("_store"):
            entries.append(self.record.begin("away", start=at, is_total=False))
        return entries

    def _advance(self, course: Course) -> float | None:
        if (seconds := next(course, None)) is not None:
            heapq.heappush(self._due, (time.monotonic() + seconds, next(self._order), course))
        else:
            for entry in self._entries.pop(course):
                self.record.end(entry)
        return seconds

    def _calm(self) -> bool:
        start = time.monotonic()
        while not (recovered := self._has_recovered(start)) and time.monotonic() < start + RECOVERY_SECONDS:
            self._pass(0.1)
        self.record.note("calm", start=start, resumed=recovered, awaits_a_step=True)
        return recovered

    def _has_recovered(self, since: float) -> bool:
        return self.has_worked_since(since) and (not self._survivable or self.is_whole())

    def _pass(self, seconds: float) -> None:
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            while self._due and self._due[0][0] <= time.monotonic():
                self._advance(heapq.heappop(self._due)[2])
            for node in self.cluster.nodes:
                if node.has_died():
                    self.record.note("nodes", died=[node.name], message=node.log.read_text()[-500:])
                    node.kill()
                    node.start()
            time.sleep(0.01)
