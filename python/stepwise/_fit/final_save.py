"""A loop's last checkpoint, which outlasts the later ones."""

from __future__ import annotations

import warnings

from stepwise._fit.keys import last_step_in
from stepwise._session.base import Session, checked_name
from stepwise._session.records import Checkpoint
from stepwise.errors import CheckpointError, SaveUnfinished


class FinalSave:
    """Makes that checkpoint when it is called. A name that it could not have is refused at once."""

    def __init__(self, session: Session, prefix: str, name: str | None) -> None:
        self._session, self._prefix = session, prefix
        self._name = None if name is None else checked_name(name)
        self._has_trained = False
        self._taken = None if name is None else next(iter(self._kept()), None)
        if self._taken is not None and not self._earlier_ends():
            raise self._refusal(self._taken)

    def has_ended(self) -> bool:
        """Whether the loop took its name before this call. Another may have, while it was unfinished."""
        if self._taken is None or self._prefix in self._session._notes.interrupted:
            return False
        known = self._session._known_loops()
        if self._prefix in known.unended:
            # Its program may have been killed just after the final save.
            history, step = self._session._outline(), self._taken.step
            return step in history.steps and last_step_in(history.until(step), self._prefix) == step
        return self._prefix not in known.interrupted

    def note_batch(self) -> None:
        """Comes before each batch is submitted."""
        if self._taken is not None:
            raise self._refusal(self._taken)
        self._has_trained = True

    def __call__(self) -> Checkpoint:
        if (self._name is not None or not self._has_trained) and self._earlier_ends():
            # This shows that the store has it, and mends it if it is the last. It pushes no loop's end out.
            self._session.save()
            for earlier in self._earlier_ends():
                if self._name is not None:
                    return self._session.keep(earlier, self._name)
                try:
                    self._session._check_checkpoint(earlier.id)
                    return earlier
                except CheckpointError as error:
                    message = f"a later checkpoint stands in for the loop's final save: {error}"
                    warnings.warn(message, RuntimeWarning, stacklevel=1)
        if self._name is None:
            return self._session._save_loop_end()
        try:
            return self._session.save(keep=self._name)
        except SaveUnfinished:
            raise
        except CheckpointError:
            # Another session's steps may have got in, which is no harm here. And the loop's work must be
            # saved even if the name cannot be had.
            return self._session.keep(self._session._save_loop_end(), self._name)

    def _refusal(self, taken: Checkpoint) -> CheckpointError:
        return CheckpointError(
            f"the name {self._name!r} is taken by the checkpoint {taken.id!r}, of step {taken.step}: "
            "release it, or choose another"
        )

    def _kept(self) -> list[Checkpoint]:
        """The checkpoints that are kept as this one is to be, oldest first."""
        checkpoints = self._session.checkpoints()
        return [it for it in checkpoints if (it.ends_loop if self._name is None else self._name in it.names)]

    def _earlier_ends(self) -> list[Checkpoint]:
        """Those of them that hold all of the loop's steps that stand, if there are any such steps."""
        if not (kept := self._kept()):
            return []
        history = self._session._outline()
        last = last_step_in(history, self._prefix)
        return [it for it in kept if 0 < last <= it.step and it.step in history.steps]
