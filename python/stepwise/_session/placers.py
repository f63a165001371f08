"""What `Session.compile` may ask of the planner."""

from __future__ import annotations

import dataclasses
import json
from typing import Literal

from stepwise.errors import InvalidRequest

FORMS = ("direct", "striped", "flat", "nested")
SEATS = ("replicas", "idle")
COVERS = ("none", "pairs", "backups")
PLACERS = ("cost", "wide", "greedy", "round_robin", *FORMS)
_ALL_MACHINES = 2**32 - 1


@dataclasses.dataclass(frozen=True, kw_only=True)
class Exchange:
    """A placer that fixes some settings of the exchange between replicas and their variables.

    The planner chooses each that is `None`, and passes over one that the step does not allow. None changes a
    result.
    """

    form: str | None = None
    """`"direct"`, `"striped"`, `"flat"` or `"nested"`."""
    owners: int | None = None
    """How many machines are owners, in the last two forms."""
    owners_on: str | None = None
    """Whether those are machines that run `"replicas"`, or `"idle"` ones."""
    machines: int | Literal["all"] | None = None
    """The most machines that run replicas."""
    cover: str | None = None
    """What repeats a late machine's replicas: `"none"`, `"pairs"` or `"backups"`."""

    def __post_init__(self) -> None:
        for name, known in (("form", FORMS), ("owners_on", SEATS), ("cover", COVERS)):
            if (value := getattr(self, name)) is not None and value not in known:
                raise InvalidRequest(f"an exchange's {name} must be one of {known}, not {value!r}")
        machines = None if self.machines == "all" else self.machines
        for name, count, least in (("owners", self.owners, 2), ("machines", machines, 1)):
            if count is not None and not (type(count) is int and least <= count < _ALL_MACHINES):
                raise InvalidRequest(f"an exchange's {name} must be {least} or more, not {count!r}")


Placer = str | Exchange


def encode(placer: Placer) -> str:
    """As the extension module reads it."""
    if isinstance(placer, Exchange):
        machines = _ALL_MACHINES if placer.machines == "all" else placer.machines
        return json.dumps({"exchange": dataclasses.asdict(placer) | {"machines": machines}})
    return json.dumps({"cost_with": placer} if placer in FORMS else placer)
