"""Whether an error or a rollback has a cause: a fault of the right kind, at the right time and place.

All times are monotonic.
"""

from __future__ import annotations

import dataclasses
import math
import re
from collections.abc import Sequence
from typing import Literal, NamedTuple

AFTERMATH_SECONDS = 15
"""How long a fault that has healed may be felt, while nodes start and find a leader on a busy machine."""
NEED_A_FAULT = ("Unavailable", "OutcomeUnknown", "SaveUnfinished", "CheckpointError")

HarmKind = Literal["death", "silence", "disk", "store"]


@dataclasses.dataclass
class Harm:
    """What one fault did. A `disk` is a master's, which comes back old or empty."""

    kind: HarmKind
    nodes: list[str]
    start: float
    end: float = math.inf
    spares_shards: bool = False
    """Whether it struck only tasks that can hold none."""

    @property
    def struck_a_master(self) -> bool:
        return any(name.startswith("master") for name in self.nodes)

    def is_felt(self, start: float, end: float) -> bool:
        return self.start <= end and start <= self.end + AFTERMATH_SECONDS


class Causes(NamedTuple):
    harms: list[Harm]
    shard_grace: float

    def explain_error(self, start: float, end: float, message: str) -> bool:
        """An error that blames machines needs a fault of one of those, or of the masters that watch them."""
        felt = [harm for harm in self.harms if harm.is_felt(start, end)]
        blamed = set(re.findall(r"machine-\d+", message))
        is_about_store = "store" in message or "checkpoint" in message
        return any(
            not blamed
            or blamed & set(harm.nodes)
            or harm.struck_a_master
            or (harm.kind == "store" and is_about_store)
            for harm in felt
        )

    def explain_loss(self, since: float, told: float, exact: bool) -> bool:
        """The loss came between these two moments.

        It needs a holder's death, a silence as long as the grace, or masters that lost their disks. One that
        is not exact needs those disks, or masters that stopped.
        """
        harms = [harm for harm in self.harms if not harm.spares_shards and harm.kind != "store"]
        felt = [harm for harm in harms if harm.is_felt(since, told)]
        if any(harm.kind == "disk" for harm in felt):
            return True
        deaths = [harm for harm in felt if harm.kind == "death"]
        if not exact:
            return any(harm.struck_a_master for harm in deaths)
        kills_a_holder = any(name.startswith("machine") for harm in deaths for name in harm.nodes)
        return kills_a_holder or (bool(felt) and _storm_began(harms, since, told) + self.shard_grace <= told)


def _storm_began(harms: list[Harm], since: float, until: float) -> float:
    """The start of the first that was felt in that time, or that led up to those without a calm between."""
    first = min(harm.start for harm in harms if harm.is_felt(since, until))
    return _storm_began(harms, first, until) if first < since else first


class Rollback(NamedTuple):
    generation: int
    restored_step: int
    told: float
    """When a client first heard of it."""


class Restore(NamedTuple):
    """One that succeeded, or that may have."""

    step: int
    start: float
    known_generation: int
    """The last loss that its session knew of."""
    generation: int | None = None
    """That of the loss which it was answered with, if that was recorded."""


def asked_for(rollbacks: Sequence[Rollback], restores: Sequence[Restore]) -> set[int]:
    """The generations that restores began. Each accounts for one at most, which must follow it."""
    taken = {it.generation for it in restores if it.generation is not None}
    for restore in sorted((it for it in restores if it.generation is None), key=lambda it: it.start):
        candidates = (
            it.generation
            for it in sorted(rollbacks)
            if it.generation > restore.known_generation and it.generation not in taken
            if it.restored_step == restore.step and it.told >= restore.start
        )
        if (generation := next(candidates, None)) is not None:
            taken.add(generation)
    return taken
