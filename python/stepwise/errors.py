"""Every error that Stepwise raises. Each says whether the step happened."""

from __future__ import annotations

from collections.abc import Sequence
from concurrent.futures import CancelledError
from dataclasses import dataclass, field
from typing import Any, Self


class Error(Exception):
    """The base of them all."""


class _OperationError(Error):
    """Something wrong with one operation. `origin` is the user's line that made it, as `file:line`.

    `reason` says what is wrong, and leaves out the operation and the origin that the message begins with.
    """

    def __init__(
        self, message: str, operation: str | None = None, origin: str | None = None, reason: str | None = None
    ) -> None:
        super().__init__(message)
        self.operation = operation
        self.origin = origin
        self.reason = message if reason is None else reason

    @classmethod
    def of(cls, operation: str, reason: str, origin: str | None = None) -> Self:
        """Makes one from its parts, worded as the engine's own are."""
        where = operation if origin is None else f"{operation} at {origin}"
        return cls(f"{where}: {reason}", operation, origin, reason)


class GraphError(_OperationError):
    """The graph is wrong, or declares a variable differently from its workspace. Nothing ran."""


class PlacementError(_OperationError):
    """A constraint cannot be met, or something does not fit. Nothing ran."""


class StepFailed(_OperationError):
    """The step failed by its own fault, such as a bad feed or a false check. It was not applied."""

    batch: int | None = None
    """The index of its batch, if `sw.fit` ran it."""


class Cancelled(StepFailed, CancelledError):
    """The step was taken back, by `future.cancel()` or by its `timeout`. It was not applied."""


class Unavailable(Error):
    """Something that the call needs cannot be reached. It was not applied, and never will be."""


class Overloaded(Error):
    """Too much is waiting already. The step was not applied."""


class LimitExceeded(Error):
    """The call would take its user beyond `limit`, such as `"workspaces"`. It was not applied.

    Trying again does not help until something is given up, or an operator raises the limit with `sw.allow`.
    """

    def __init__(self, message: str, limit: str | None = None) -> None:
        super().__init__(message)
        self.limit = limit


class KeyConflict(Error):
    """`key` was already used for different work. The step was not applied."""

    def __init__(self, message: str, key: str | None = None) -> None:
        super().__init__(message)
        self.key = key


class ResultExpired(Error):
    """The step was applied, as number `step`, but its fetches are no longer kept.

    A step's fetches are kept if they fit in 64 KiB, and a workspace keeps its newest 16 MiB of them, with
    each session's last before others'. They are not saved, so none survives the loss of the masters' log.
    """

    def __init__(self, message: str, step: int | None = None) -> None:
        super().__init__(message)
        self.step = step


class OutcomeUnknown(Error):
    """The call may or may not take effect. Make it again to settle it: a step, under `key`.

    Any call that changes something can get this: a save, restore, reshard, move, drop, share, quota or drain
    too, and one that makes variables, a workspace or a run. For those `key` is None. Every other error of
    theirs means that nothing has changed.
    """

    def __init__(self, message: str, key: str | None = None) -> None:
        super().__init__(message)
        self.key = key


@dataclass(frozen=True)
class Loss:
    """One rollback of a workspace, whether forced by a failure or asked for with `session.restore`."""

    generation: int
    """How many rollbacks the workspace has had, counting this one."""
    restored_step: int
    """The last step that stands."""
    steps: list[int] = field(repr=False)
    """The steps undone, in order, whichever runs they belong to."""
    keys: list[str] = field(repr=False)
    """The key of each of those steps, as `session.history()` listed it."""
    exact: bool
    """False if the masters' log was lost or may be old, so that `steps` may lack some after `restored_step`.

    That includes a stop of the whole cluster while steps were running.
    """
    reason: str
    """What happened."""
    keys_to_redo: list[str] = field(default_factory=list, repr=False, compare=False)
    """Those of `keys` that are this run's, and had not committed again when it was told."""
    brought_back: int = field(default=0, repr=False, compare=False)
    """How many of `steps`, from the first, a later restore had brought back when it was told."""
    workspace: str | None = field(default=None, compare=False)
    """The name of the workspace that rolled back."""
    folder: str | None = field(default=None, repr=False, compare=False)
    """Tells that workspace from any other that has had its name."""
    undone_drops: list[str] = field(default_factory=list)
    """The names whose drops it undid. No later variable has any of those names now.

    A restore undoes every drop since its checkpoint, and a failure those that followed an undone step.
    A variable of the checkpoint is back. Any other is named only if a step had used it, and is made afresh
    by the next step that declares it.
    """
    hides_write: bool = field(default=False, repr=False)
    """Whether it is not `exact`, and undid a write that was made while a call of `sw.fit` was unfinished."""
    after_stop: bool = field(default=False, repr=False)
    """Whether it is not `exact` only because the whole cluster stopped while steps were running."""

    @classmethod
    def from_wire(cls, fields: dict[str, Any]) -> Loss:
        """Makes one from the leader's record of it."""
        steps, keys = [step for step, _ in fields["steps"]], [key for _, key in fields["steps"]]
        fields = {name: value for name, value in fields.items() if name != "packed"}
        return cls(**{**fields, "steps": steps, "keys": keys})


class StepsLost(Error):
    """The workspace rolled back, and this call was not applied. Call `session.acknowledge(error)` to go on.

    `keys` are this run's keys to run again, in order. They leave out other runs' keys, and any that has
    committed again. `steps` are the numbers of all the steps undone, whoever ran them, but for any that a
    later restore has brought back. `restored_step` is the last step that stood after the last rollback.
    `losses` has each rollback by itself, since there may have been several.
    """

    def __init__(self, message: str, losses: Sequence[Loss] = ()) -> None:
        super().__init__(message)
        self.losses = list(losses)
        self.steps = sorted({step for loss in losses for step in loss.steps[loss.brought_back :]})
        # A later rollback may go further back, so the order is that of the steps and not of the losses.
        undone = sorted(pair for loss in losses for pair in zip(loss.steps, loss.keys, strict=True))
        to_redo = {key for loss in losses for key in loss.keys_to_redo}
        self.keys = list(dict.fromkeys(key for _, key in undone if key in to_redo))
        self.restored_step = losses[-1].restored_step if losses else 0
        self.generation = max((loss.generation for loss in losses), default=0)
        self.exact = all(loss.exact for loss in losses)

    @classmethod
    def from_wire(cls, records: list[dict[str, Any]]) -> StepsLost:
        """Makes one from the leader's records of the rollbacks."""
        losses = [Loss.from_wire(fields) for fields in records]
        summaries = (
            f"{len(loss.steps) if loss.exact else 'all'} steps after step {loss.restored_step} were undone: "
            f"{loss.reason}"
            for loss in losses
        )
        return cls("; ".join([*summaries, "call session.acknowledge(error) to go on"]), losses)


class CheckpointError(Error):
    """A checkpoint could not be written or read. Nothing has changed, and training can go on."""


class SaveUnfinished(CheckpointError, OutcomeUnknown):
    """The store has kept a save waiting for too long. The save may yet finish, and training can go on."""


class Denied(Error):
    """The user may not do this. Nothing ran."""


class InvalidRequest(Error):
    """The call makes no sense, such as by naming something that does not exist. Nothing ran."""


class LaunchError(Error):
    """A cluster, or one of its nodes, could not be started."""


class SecurityWarning(UserWarning):
    """A workspace is somebody else's, or credentials are about to expire."""
