"""A loop's last checkpoint, which outlasts the later ones."""

from __future__ import annotations

from stepwise._fit.keys import is_own
from stepwise._session.base import Session, checked_name
from stepwise._session.records import Checkpoint
from stepwise.errors import CheckpointError, SaveUnfinished


class FinalSave:
    """Makes that checkpoint when it is called. A name that it could not have is refused at once."""

    def __init__(self, session: Session, prefix: str, name: str | None) -> None:
        self._session, self._prefix = session, prefix
        self._name = None if name is None else checked_name(name)
        if (taken := self._named()) is not None and not self._has_ended_in(taken):
            raise CheckpointError(
                f"the name {name!r} is taken by the checkpoint {taken.id!r}, of step {taken.step}: "
                "release it, or choose another"
            )

    def __call__(self) -> Checkpoint:
        if self._name is None:
            return self._session._save_loop_end()
        if (taken := self._named()) is not None and self._has_ended_in(taken):
            return taken
        try:
            return self._session.save(keep=self._name)
        except SaveUnfinished:
            raise
        except CheckpointError:
            # Another session's steps may have got in, which is no harm here. And the loop's work must be
            # saved even if the name cannot be had.
            return self._session.keep(self._session._save_loop_end(), self._name)

    def _named(self) -> Checkpoint | None:
        checkpoints = [] if self._name is None else self._session.checkpoints()
        return next((it for it in checkpoints if self._name in it.names), None)

    def _has_ended_in(self, checkpoint: Checkpoint) -> bool:
        """Whether the checkpoint holds all of the loop's steps that stand, and there are some."""
        history = self._session.history()
        last = next((it.step for it in reversed(history) if is_own(it.key, self._prefix)), None)
        return last is not None and any(last <= it.step == checkpoint.step for it in history)
