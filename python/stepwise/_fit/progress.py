"""How far a loop has come, and how far it has to go."""

from __future__ import annotations

from dataclasses import dataclass


@dataclass
class Progress:
    """That of one call of `sw.fit`, by the indices of its batches."""

    end: float
    """No batch from this one on is to be run."""
    done: int = 0
    """Every batch before this one has committed, and has been reported."""
    reached: int | None = None
    """No batch from this one on has ever been submitted. None until the loop knows where it begins."""
    owed: int = 0
    """Batches before this one have committed at some time, in this call or another."""
    may_owe: int = 0
    """An earlier call may have come so far, before a loss that lists nothing."""
    furthest: int = 0
    setbacks: int = 0
    """How often the rest of the program has accepted a rollback since `done` was last beyond `furthest`."""

    def advance(self) -> None:
        """Counts one more batch as done."""
        self.done += 1
        if self.done > self.furthest:
            self.furthest, self.setbacks = self.done, 0

    def undo(self, lost: set[int]) -> None:
        """Goes back to the first of these batches, and owes all that had committed."""
        self.owed = max(self.owed, self.done, max(lost, default=-1) + 1)
        self.done = min([self.done, *lost])
