"""Why a workspace's slowest steps were slow."""

from __future__ import annotations

from dataclasses import dataclass
from typing import Any, Literal


@dataclass(frozen=True)
class Cause:
    """Something that was late while a slow step waited."""

    kind: Literal["machine", "task", "link", "network", "queue", "log", "leader", "fault"]
    name: str
    """The name of the machine, task or master, or `FROM -> TO` for a link."""
    description: str
    """The same, as a sentence."""
    seconds: float
    """How much of the step's time it covers."""


@dataclass(frozen=True)
class SlowStep:
    """One entry of `session.slow_steps()`."""

    step: int
    seconds: float
    """The time from its arrival, or from the commit before it if that is later, until its own commit."""
    usual_seconds: float
    """The mean of that time over the steps before it."""
    seconds_ago: float
    causes: tuple[Cause, ...]
    """Longest first. They may overlap."""

    @classmethod
    def from_wire(cls, fields: dict[str, Any]) -> SlowStep:
        """Makes one from the leader's reply."""
        fields = {**fields, "causes": tuple(Cause(**cause) for cause in fields["causes"])}
        return cls(**fields)

    def __str__(self) -> str:
        reasons = "; ".join(f"{cause.description} ({1000 * cause.seconds:,.0f} ms)" for cause in self.causes)
        return (
            f"step {self.step} took {1000 * self.seconds:,.0f} ms: {reasons or 'no machine reported a delay'}"
        )
