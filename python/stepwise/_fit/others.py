"""The changes that other sessions make while a loop runs. It cannot repeat them, so it raises if one is lost.

A loss lists keys, so a step counts as a change unless its key shows otherwise. It may be a claim, or a step
of a loop that has neither ended nor raised, which runs it again. Or it may have labels that name none of this
loop's variables. Such a loop or write is left to its own run, so only while that can still be told.

A loss that is not exact may list nothing. But the leader knows that a loop is under way, and so has had the
store record any write beside it: see `ledger::loops`. If it has forgotten the loop, or a backup has
erased that record, any such loss counts.
"""

from __future__ import annotations

import itertools

from stepwise._fit.keys import index_in, is_own
from stepwise._session import claims, evaluations
from stepwise._session.base import Session
from stepwise._session.outline import Outline
from stepwise._session.records import KnownLoops
from stepwise._session.running import RunningLoop
from stepwise.errors import Loss


class Others:
    """Of one call of `sw.fit`."""

    def __init__(self, session: Session, loop: RunningLoop) -> None:
        self._session, self._loop = session, loop
        self._labels = {label for name in loop.variables for label in evaluations.labels_of(name)}
        self._unended = [loop.prefix]
        self._is_forgotten = False
        self.known = KnownLoops([], [])
        self._orphaned_before: set[str] | None = None
        """The loops that were orphaned when this call began."""
        self._left_by_earlier_program: list[str] | None = None
        """The run's loops that had raised before this program, which is being run again, came to this one."""
        self._last_changes: list[str] = []
        """The key of the last change in the history that the loop went on from is among these."""

    def announce(self) -> None:
        """Tells the leader of the loop. The history comes after this, and has any earlier write."""
        self._session._set_loop(self._loop.prefix, "Running")
        known = self.known = self._session._known_loops()
        if self._orphaned_before is None:
            self._orphaned_before = set(known.orphaned)
        self._unended = [self._loop.prefix, *known.unended]
        if self._left_by_earlier_program is None:
            called, run = self._session._notes.loops, f"{self._session.run}/"
            left = [it for it in known.interrupted if it.startswith(run) and it not in called]
            self._left_by_earlier_program = [] if self._loop.prefix in called else left
        self._is_forgotten = self._loop.prefix.startswith(tuple(known.forgotten))

    def go_on_from(self, history: Outline) -> None:
        self._last_changes, ending = [], {it.last_step: it for it in history.series}
        for step, key in reversed(history.ends):
            if self._is_change(key):
                self._last_changes.append(key)
                return
            # A series may have had changes before it came to this call's evaluations.
            keys = map(ending[step].key, reversed(ending[step].numbers)) if step in ending else ()
            earlier = next(itertools.filterfalse(self._loop.harmless.__contains__, keys), key)
            self._last_changes += [earlier] if self._is_change(earlier) else []

    def find_undone(self, history: Outline, losses: list[Loss], had_ended: bool) -> str | None:
        """Describes a change that these losses undid. The loop may have ended before them."""
        for key in itertools.filterfalse(history.has_key, self._last_changes):
            return f"undid the step {key!r}"
        # The program passes over a loop that has ended, and comes to these again.
        later = (self._left_by_earlier_program or []) if had_ended else []
        for loss in losses:
            # The loop would accept the loss for its whole run, whose other sessions might never hear of it.
            own = set(loss.keys_to_redo)
            for key in loss.keys:
                is_left = key in own and any(is_own(key, it) for it in later)
                if not is_left and self._is_change(key, key in own) and not history.has_key(key):
                    return f"undid the step {key!r}"
        if any(loss.hides_write for loss in losses):
            return "may have undone a write, which may have changed its variables"
        if self._is_forgotten and not had_ended and not all(loss.exact for loss in losses):
            return "may have undone a write of which the masters kept no record"
        return None

    def find_orphaned(self, history: Outline, losses: list[Loss]) -> str | None:
        """Describes a change that these losses undid, and whose own run cannot be told so just now."""
        for key in self.known.orphaned_keys:
            is_idle = claims.is_claim(key) or evaluations.labels_in(key, of_writes=False) is not None
            if not history.has_key(key) and not is_idle:
                return f"undid the step {key!r}, whose program has gone"
        if all(loss.exact for loss in losses):
            return None
        keys = (key for _, key in history.ends)
        beside = list(itertools.dropwhile(lambda key: index_in(key, self._loop.prefix) is None, keys))
        for prefix in self.known.orphaned:
            if prefix not in (self._orphaned_before or ()) or any(is_own(key, prefix) for key in beside):
                return f"may have undone batches of the loop '{prefix}', whose program has gone"
        return None

    def _is_change(self, key: str, is_of_run: bool = False) -> bool:
        if any(is_own(key, it) for it in self._unended) or claims.is_claim(key) or key in self._loop.harmless:
            return False
        labels = evaluations.labels_in(key, of_writes=not is_of_run)
        return labels is None or not self._labels.isdisjoint(labels)
