"""What `sw.fit` hands back."""

from __future__ import annotations

from dataclasses import dataclass, field

from stepwise._session.records import Checkpoint, Result
from stepwise.errors import Loss


@dataclass
class FitReport:
    """How a call of `sw.fit` went."""

    steps: int = 0
    """The batches that stand committed, counting any from before it resumed."""
    skipped_batches: list[int] = field(default_factory=list)
    """The indices of the batches that were left out for not being finite. `steps` does not count them."""
    resumed_from: int = 0
    """How many batches had committed or been skipped when it began."""
    stopped: bool = False
    """Whether its callback has raised `sw.Stop`, in this call or an earlier one."""
    lost_steps: int = 0
    """Its steps that rollbacks undid, and that it ran again."""
    losses: list[Loss] = field(default_factory=list)
    """The rollbacks that it met."""
    retries: int = 0
    """How often it had to wait for the cluster and submit again."""
    saves: int = 0
    """The checkpoints that it saved."""
    checkpoint: Checkpoint | None = None
    """The last of them."""
    shipments: list[str] = field(default_factory=list)
    """Where it has published them, in order."""
    last: Result | None = None
    """The last result that it saw."""

    @property
    def skipped(self) -> int:
        """How many batches were left out for not being finite."""
        return len(self.skipped_batches)
