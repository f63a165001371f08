"""A dataset's variables in a workspace: its position, what that was counted in, and its ledger."""

from __future__ import annotations

from typing import TYPE_CHECKING, NamedTuple

import numpy as np

from stepwise._session.snapshot import ALL_ROWS, Snapshot
from stepwise.data.ledger import PAGE, Ledger, hash_of

if TYPE_CHECKING:
    from collections.abc import Container

    from stepwise._session.base import Session


class Pass(NamedTuple):
    """What a position was counted in. The variable `NAME/order` holds these three numbers."""

    order: int
    """A hash of all that decides which examples a position stands for. The files may move, or be copied."""
    contents: int
    """See `passes.contents_of`."""
    steps: int
    """The batches in all epochs, or -1 if they never end."""


class State(NamedTuple):
    position: int
    last: Pass
    pages: dict[str, np.ndarray]
    """The ledger's, by the ends of their variables' names. All but the first may be left unread."""
    folder: str = ""
    """What its variables' names begin with."""

    @staticmethod
    def read(session: Session, folder: str, held: Container[str]) -> State | None:
        """That of the variables under a name, up to the first page. `held` has the workspace's variables."""
        if f"{folder}/position" not in held or f"{folder}/order" not in held:
            return None
        last, first = Pass(*session.read(f"{folder}/order").tolist()), f"{folder}/files0"
        page = session.read(first) if first in held else np.zeros(PAGE, np.int64)
        return State(int(session.read(f"{folder}/position")), last, {"files0": page}, folder)

    def completed(self, session: Session, folder: str) -> State:
        """With all its pages. They share a snapshot, since each costs as much as the workspace has shards."""
        parts = {f"{folder}/{it}": it for it in Ledger.page_lengths(self.pages["files0"]) if it != "files0"}

        def read(snapshot: Snapshot) -> dict[str, np.ndarray]:
            wanted = (it for it in snapshot.variables if it.name in parts)
            return {parts[it.name]: snapshot.read(it, range(it.shape[0])) for it in wanted}

        rest = session._with_snapshot(read, dict.fromkeys(parts, ALL_ROWS)) if parts else {}
        return self._replace(pages=self.pages | rest)

    def is_new(self) -> bool:
        """Whether the variables are as they were made."""
        return not self.position and Ledger.is_unplanned(self.pages["files0"])


def mark_of(state: State | None) -> int:
    """A number that changes whenever the dataset is read or moved. It is 0 until then."""
    return 0 if state is None or state.is_new() else hash_of([state.position, state.last])
