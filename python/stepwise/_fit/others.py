"""The changes that other sessions make while a loop runs. It cannot repeat them, so it raises if one is lost.

A loss lists keys, so a step counts as a change unless its key shows otherwise. It may be a claim, or a step
of another loop, which runs it again. Or it may have labels that name none of this loop's variables.

A loss that is not exact may list nothing. The loop then goes by the numbers of its session's steps, since
any number between them was another session's.
"""

from __future__ import annotations

from stepwise._fit.keys import is_any_loops
from stepwise._session import claims, evaluations
from stepwise._session.base import Session
from stepwise._session.records import Commit
from stepwise._session.running import RunningLoop
from stepwise.errors import Loss

OUT_OF_ORDER = 1024
"""How many of a session's answers may overtake an earlier one, and that step still be known as its own."""


class Others:
    """Of one call of `sw.fit`."""

    def __init__(self, session: Session, loop: RunningLoop) -> None:
        self._session, self._loop = session, loop
        self._labels = {label for name in loop.variables for label in evaluations.labels_of(name)}
        self._head = 0
        """The last step of the history that the loop went on from."""
        self._counted: int | None = None
        """The numbers up to this have been looked at. None while it is not known which number comes next."""
        self._last_unknown = 0
        """The last number that was none of the session's."""

    def go_on_from(self, history: list[Commit], losses: list[Loss]) -> None:
        """`losses` are all of the workspace's. The numbers leap after one."""
        self._head, self._last_unknown = history[-1].step if history else 0, 0
        self._counted = None if losses and self._head <= losses[-1].restored_step else self._head
        self._loop.steps.clear()
        self._loop.last_change = next((it for it in reversed(history) if self._is_change(it.key)), None)

    def count_steps(self, but_for: int = OUT_OF_ORDER) -> None:
        """Looks for gaps among the session's steps, but for the newest so many."""
        steps = self._loop.steps
        if len(steps) <= 2 * but_for:
            return
        found = sorted(steps.popleft() for _ in range(len(steps)))
        steps.extend(found[len(found) - but_for :])
        for step in found[: len(found) - but_for]:
            if step > (self._head if self._counted is None else self._counted):
                if self._counted is not None and step > self._counted + 1:
                    self._last_unknown = step - 1
                self._counted = step

    def find_undone(self, known: Commit | None, history: list[Commit], losses: list[Loss]) -> str | None:
        """Describes a change that these losses undid. The `known` one had committed before the history."""
        standing = {key for _, key in history}
        if known is not None and known.key not in standing:
            return f"undid the step {known.key!r}"
        for loss in losses:
            # The loop would accept the loss for its whole run, whose other sessions might never hear of it.
            own = set(loss.keys_to_redo)
            for key in loss.keys:
                if key not in standing and self._is_change(key, key in own):
                    return f"undid the step {key!r}"
        self.count_steps(but_for=0)
        for loss in losses:
            if not loss.exact and self._last_unknown > max([loss.restored_step, *loss.steps]):
                return f"undid step {self._last_unknown}, which may have changed its variables"
        return None

    def _is_change(self, key: str, is_of_run: bool = False) -> bool:
        if is_any_loops(key) or claims.is_claim(key) or key in self._loop.harmless:
            return False
        labels = evaluations.labels_in(key, of_writes=not is_of_run)
        return labels is None or not self._labels.isdisjoint(labels)
