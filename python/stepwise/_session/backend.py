"""What a cluster's session and a serial one each supply, for `Session` to build its calls on."""

from __future__ import annotations

import contextlib
import os
from abc import ABC, abstractmethod
from collections.abc import Callable
from concurrent.futures import Future
from typing import Any, TypeVar

import numpy as np

from stepwise import _core
from stepwise._session import budgets, growth
from stepwise._session.built import BuiltStep
from stepwise._session.placers import Placer
from stepwise._session.records import (
    BegunLoop,
    Checkpoint,
    Explanation,
    KnownLoops,
    LoopState,
    Result,
    SavedVariable,
    Terms,
    VariableInfo,
)
from stepwise._session.snapshot import Rows, Scope, Snapshot
from stepwise._session.step import Committed, failed
from stepwise.errors import Error, InvalidRequest, Loss

T = TypeVar("T")


class Backend(ABC):
    def _budget(self) -> contextlib.AbstractContextManager[None]:
        """Surrounds the stages of one call of the user's."""
        return budgets.one_call(contextlib.nullcontext())

    @abstractmethod
    def _compile(self, built: BuiltStep, placer: Placer) -> tuple[Any, Explanation]:
        """Gives a handle for the methods below."""

    def _explain(self, handle: Any) -> Explanation | None:
        """The step's present plan, if that can have changed and can be asked for."""
        return None

    @abstractmethod
    def _placement(self, handle: Any) -> dict[str, Any]:
        """The fields of the protocol's `Placement`."""

    @abstractmethod
    def _release(self, handle: Any) -> None: ...

    @abstractmethod
    def _run(self, handle: Any, key: str, feeds: _core.Feeds, terms: Terms) -> Committed: ...

    @abstractmethod
    def _submit(
        self,
        handle: Any,
        key: str,
        feeds: _core.Feeds,
        terms: Terms,
        finish: Callable[[Committed], Result],
    ) -> Future[Result]: ...

    def _refuse(self, key: str, error: Error) -> Future[Result]:
        """The future of a step that failed before it could be submitted."""
        return failed(error)

    def _owns(self, loss: Loss) -> bool:
        """Whether a loss is of this workspace. One that a program has made itself may name none."""
        return loss.folder is None or self._folder() in (None, loss.folder)

    @abstractmethod
    def _folder(self) -> str | None:
        """What tells the workspace from any other, if that is known."""

    @abstractmethod
    def _acknowledge(self, generation: int) -> None: ...

    def _begin_loop(self, begun: BegunLoop) -> Future[object] | None:
        """Records it for the run's later sessions, if any. It fails if there is a loss to hear of."""
        return None

    def _store(self, given: str | os.PathLike[str] | None) -> str:
        """Where the workspace's checkpoints are, unless the program has said."""
        raise InvalidRequest("a serial session keeps its checkpoints in memory, so it has none to publish")

    def _may_be_fork(self) -> bool:
        return True

    def _last_loop(self) -> BegunLoop | None:
        return None

    def _check_checkpoint(self, checkpoint: str) -> None:  # noqa: B027
        """Raises `CheckpointError` if the store lacks a part of it, or one is known to be damaged."""

    def _set_loop(self, prefix: str, state: LoopState) -> None:  # noqa: B027
        """Tells the leader how a loop stands, so that a loss can say if it has undone a write beside it."""

    def _interrupt_loop(self, prefix: str) -> None:  # noqa: B027
        """The same for a loop that is raising. It waits only briefly, and does not fail."""

    def _set_reported(self, prefix: str, batches: int | None, step: int) -> None:  # noqa: B027
        """Tells the run's later sessions how far a loop's callback has come. It does not fail.

        It waits only if they are to report no earlier batch, since the program may then end its cluster.
        """

    def _known_loops(self) -> KnownLoops:
        return KnownLoops([], [])

    def _streak(self) -> int:
        """Changes when steps may go ahead again, after some have failed for the cluster's reasons."""
        return 0

    def _peek(self, info: VariableInfo, rows: Rows) -> np.ndarray | None:
        """Some rows of a variable that is still as `info` says, if they can be had without a snapshot."""
        return None

    @abstractmethod
    def _with_snapshot(self, use: Callable[[Snapshot], T], scope: Scope | None = None) -> T:
        """Calls `use` on the workspace after the session's earlier steps; and again, if that is cut short.

        The snapshot may lack whatever is outside `scope`.
        """

    @abstractmethod
    def _grow(self, wanted: growth.Growth) -> None: ...

    @abstractmethod
    def _reshard(self, counts: dict[str, int], progress: bool | None) -> None: ...

    @abstractmethod
    def _await_loads(self, progress: bool | None, until: Callable[[], bool] = bool) -> None:
        """Waits while any shard is being loaded, or `until` that says to stop."""

    @abstractmethod
    def _restore(self, checkpoint_id: str, counts: dict[str, int] | None = None) -> Loss: ...

    @abstractmethod
    def _drop(self, name: str) -> None: ...

    @abstractmethod
    def _start_save(self, full: bool, name: str | None, ends_loop: bool) -> Future[Checkpoint]: ...

    @abstractmethod
    def _keep_checkpoint(self, checkpoint: str, name: str, replace: bool) -> Checkpoint: ...

    @abstractmethod
    def _release_checkpoint(self, checkpoint: str) -> None: ...

    @abstractmethod
    def _contents(
        self, workspace: str, checkpoint: str | None, owner: str | None
    ) -> tuple[Checkpoint, list[SavedVariable]]: ...

    def _await_save(self, saved: Future[Checkpoint], progress: bool | None) -> None:  # noqa: B027
        """Shows the progress of a save that takes a while."""
