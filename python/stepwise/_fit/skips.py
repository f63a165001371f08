"""Batches that a loop leaves out because their loss or gradient is not finite.

A skip is marked by a step that changes nothing, under the batch's key with a suffix. So the history has no
gap, and a loop that resumes or replays knows of the skip.

If the step reads datasets, another step comes first and moves them on. That has the batch's own key, so that
two sessions of one run cannot both take rows for one index. In release 0.2 the marked step did this itself.
"""

from __future__ import annotations

from stepwise._fit.keys import SKIPPED
from stepwise._graph.graph import Graph
from stepwise._session.outline import Numbers
from stepwise._session.step import CompiledStep, Work
from stepwise.errors import StepFailed

MOST_IN_A_ROW = 100


class Skips:
    """The indices of one loop's skipped batches."""

    def __init__(self, step: CompiledStep, allowed: bool) -> None:
        self._session, self._datasets, self._allowed = step.session, step._datasets(), allowed
        self._indices: set[int] = set()
        self._marked: set[int] = set()
        self._only_marked: set[int] = set()
        self._lost_marks: set[int] = set()
        self._works: dict[bool, Work] = {}
        self.reads_datasets = bool(self._datasets)

    def __contains__(self, index: int) -> bool:
        return index in self._indices

    def before(self, end: int) -> list[int]:
        return sorted(index for index in self._indices if index < end)

    def runs_alone(self, work: Work, index: int) -> bool:
        """Whether the next batch must wait for this one, in case it is to be skipped.

        The history shows nothing of a failure. If later batches had committed, a loop that resumed would try
        this one on their weights. And a later step would take its rows, with other feeds. Only steps that
        read datasets and are not fed meet the same batch, and so fail together.
        """
        return self._allowed and (not self.reads_datasets or bool(work.variant.built.feeds) or index in self)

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

    def toggle(self, index: int) -> None:
        """Takes the other view of a batch, which another session may have skipped or trained on."""
        self._indices ^= {index}

    def reconcile(self, marked: Numbers, plain: Numbers) -> None:
        """Takes in the indices that the history holds with the suffix, and those that it holds without."""
        self._marked = set(marked)
        self._only_marked = {it for it in marked if it not in plain}
        if self.reads_datasets:
            self._lost_marks = {it for it in self._lost_marks | self._indices if it in plain} - self._marked
        # A fed batch is the same after a rollback, so it is skipped again without being tried. But a rollback
        # may change which of a dataset's batches an index stands for.
        self._indices = {*self._marked, *([] if self.reads_datasets else self._indices)}

    def take_lost_mark(self, index: int) -> bool:
        """Whether a rollback has left the step that skipped this batch, and not its mark. It says so once."""
        is_lost = index in self._lost_marks
        self._lost_marks.discard(index)
        return is_lost

    def suffix(self, index: int) -> str:
        """What follows the index in the key of the step that stands for a batch."""
        return SKIPPED if index in self and (not self.reads_datasets or index in self._only_marked) else ""

    def lacks_mark(self, index: int) -> bool:
        return index in self and self.reads_datasets and index not in self._marked

    def work(self) -> Work:
        """The step that stands for a skipped batch."""
        return self._compiled(self.reads_datasets)

    def mark(self) -> Work:
        return self._compiled(False)

    def _compiled(self, advances: bool) -> Work:
        if advances not in self._works:
            updates = [dataset._advance for dataset in self._datasets if advances]
            step = self._session.compile(None if updates else Graph().constant(True), updates)
            self._works[advances] = step._prepare({})
        return self._works[advances]
