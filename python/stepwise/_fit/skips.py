"""Batches that a loop leaves out because their loss or gradient is not finite.

A skip is a step of its own, which moves the datasets on and changes nothing else. It commits under the
batch's key with a suffix. So the history has no gap, and a loop that resumes or replays knows of the skip.
"""

from __future__ import annotations

from collections.abc import Iterable

from stepwise._graph.graph import Graph
from stepwise._session.step import CompiledStep, Work
from stepwise.errors import StepFailed

SKIPPED = "/skipped"
MOST_IN_A_ROW = 100


class Skips:
    """The indices of one loop's skipped batches."""

    def __init__(self, step: CompiledStep, allowed: bool) -> None:
        self._session, self._datasets, self._allowed = step.session, step._datasets(), allowed
        self._indices: set[int] = set()
        self._work: Work | None = None
        self.reads_datasets = bool(self._datasets)

    def __contains__(self, index: int) -> bool:
        return index in self._indices

    def before(self, end: int) -> list[int]:
        return sorted(index for index in self._indices if index < end)

    def refusal(self, error: StepFailed, index: int) -> str | None:
        """None if the batch that failed so is to be skipped, or else what to add to the error's message."""
        if error.operation != "check_finite" or index in self:
            return ""
        if not self._allowed:
            return ". It changed nothing. To leave such batches out, pass skip_nonfinite=True to fit"
        if all(index - back in self for back in range(1, MOST_IN_A_ROW + 1)):
            return f". Neither were the {MOST_IN_A_ROW} batches before it, so the model has probably diverged"
        return None

    def add(self, index: int) -> None:
        assert index not in self, "a batch is skipped once"
        self._indices.add(index)

    def reconcile(self, committed: Iterable[int]) -> None:
        """Takes in the skips that the history holds."""
        # A fed batch is the same after a rollback, so it is skipped again without being tried. But a rollback
        # may change which of a dataset's batches an index stands for.
        self._indices = {*committed, *([] if self.reads_datasets else self._indices)}

    def work(self) -> Work:
        """The step that stands for a skipped batch."""
        if self._work is None:
            advances = [dataset._advance for dataset in self._datasets]
            step = self._session.compile(None if advances else Graph().constant(True), advances)
            self._work = step._prepare({})
        return self._work
