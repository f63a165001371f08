"""When faults strike: in storms, within which they overlap and hit recoveries, with a calm after each."""

from __future__ import annotations

import heapq
import itertools
import random
import time
from collections.abc import Callable, Sequence

from chaos.faults import FAULTS, MOVES, ON_NO_MACHINE, ON_ONE_MACHINE, Course
from chaos.load import Load
from chaos.records import Recorder
from chaos.strike import Strike
from harness.cluster import Cluster

STORM_SIZES = (1, 2, 3, 4, 6, 8)
MEAN_GAP_SECONDS = 1.2
CALM_SECONDS = 1.0
RECOVERY_SECONDS = 60
"""How long after everything has healed a workspace may take to commit again."""


class Storms:
    """A seed fixes the faults and their order. What they hit depends on real timing too.

    If they are `survivable`, each storm harms one machine at most, and no fault excuses a rollback.
    """

    def __init__(
        self,
        cluster: Cluster,
        load: Load,
        recorder: Recorder,
        seed: int,
        kinds: Sequence[str],
        longest_seconds: float,
        say: Callable[[str], None],
        survivable: bool = False,
    ) -> None:
        self._survivable, self._has_harmed = survivable, False
        self._shards_roam = any(kind in MOVES for kind in kinds)
        self._cluster, self._load, self._recorder, self._say = cluster, load, recorder, say
        self._rng, self._kinds, self._longest_seconds = random.Random(seed), kinds, longest_seconds
        self._due: list[tuple[float, int, Course]] = []
        self._struck_at: dict[Course, float] = {}
        self._order = itertools.count()

    def run(self, seconds: float, faults: int) -> None:
        """Goes on until both are reached, or until a calm brings no recovery."""
        self._recorder.write("start", shard_grace=self._cluster.shard_grace)
        struck, end = 0, time.monotonic() + seconds
        while self._calm() and (struck < faults or time.monotonic() < end):
            for master in self._cluster.masters:
                master.copy_disk()
            self._pass(CALM_SECONDS)
            self._has_harmed = False
            for _ in range(self._rng.choice(STORM_SIZES) if self._kinds else 0):
                self._strike()
                struck += 1
                self._pass(self._rng.expovariate(1 / MEAN_GAP_SECONDS))
            while self._due:
                self._pass(0.05)

    def _strike(self) -> None:
        kinds = self._kinds
        if self._survivable and (self._has_harmed or not self._cluster.is_whole()):
            kinds = [kind for kind in kinds if kind in ON_NO_MACHINE] or MOVES
        kind = self._rng.choices(kinds, [FAULTS[kind].weight for kind in kinds])[0]
        self._has_harmed |= kind in ON_ONE_MACHINE
        strike = Strike(self._cluster, random.Random(self._rng.random()), self._longest_seconds)
        at, course = time.monotonic(), FAULTS[kind].course(strike)
        self._struck_at[course] = at
        seconds = self._advance(course)
        if self._survivable:
            strike.may_lose_steps = False
        elif self._shards_roam:
            # Any machine may hold shards by now.
            strike.may_lose_steps |= (
                any(name.startswith("machine") for name in strike.targets) and kind not in MOVES
            )
        names = ("harm", "targets", "may_lose_steps", "spoiled_disks", "killed_masters")
        facts = {name: getattr(strike, name) for name in names}
        self._recorder.write("fault", at=at, kind=kind, seconds=seconds, **facts)
        self._say(f"{kind} {' '.join(strike.targets[:6])} for {seconds:.1f} s")

    def _advance(self, course: Course) -> float | None:
        if (seconds := next(course, None)) is not None:
            heapq.heappush(self._due, (time.monotonic() + seconds, next(self._order), course))
        else:
            self._recorder.write("healed", struck_at=self._struck_at.pop(course))
        return seconds

    def _calm(self) -> bool:
        start = time.monotonic()
        while not (recovered := self._has_recovered(start)) and time.monotonic() < start + RECOVERY_SECONDS:
            self._pass(0.1)
        self._recorder.write("calm", since=start)
        self._say(f"calm: {'going again' if recovered else 'STUCK'} after {time.monotonic() - start:.1f} s")
        return recovered

    def _has_recovered(self, since: float) -> bool:
        return self._load.has_progressed(since) and (not self._survivable or self._cluster.is_whole())

    def _pass(self, seconds: float) -> None:
        end = time.monotonic() + seconds
        while time.monotonic() < end:
            while self._due and self._due[0][0] <= time.monotonic():
                self._advance(heapq.heappop(self._due)[2])
            self._load.tend()
            for node in self._cluster.nodes:
                if node.has_died():
                    self._recorder.write("death", node=node.name, message=node.log.read_text()[-500:])
                    node.kill()
                    node.start()
            time.sleep(0.01)
