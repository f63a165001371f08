"""Making a workspace a copy of a checkpoint."""

from __future__ import annotations

import contextlib
import dataclasses
from collections.abc import Iterable
from typing import NamedTuple

import numpy as np

from stepwise._graph.graph import Graph
from stepwise._session import control
from stepwise._session.base import Session
from stepwise._session.budgets import note_change
from stepwise._session.connection import Connection
from stepwise._session.records import Checkpoint, VariableInfo
from stepwise.errors import CheckpointError, Denied, GraphError, InvalidRequest
from stepwise.init import from_checkpoint

Fork = tuple[str, Checkpoint | str] | tuple[str, Checkpoint | str, str]
"""A workspace, one of its checkpoints, and its owner if that is another user."""


class Source(NamedTuple):
    """The checkpoint that a fork is to be of."""

    workspace: str
    checkpoint: str
    owner: str | None = None


def source_of(fork: Fork | None, workspace: str) -> Source | None:
    """Checks the argument, before anything is opened."""
    if fork is None:
        return None
    given = (
        [it.id if isinstance(it, Checkpoint) else it for it in fork] if isinstance(fork, tuple | list) else []
    )
    if len(given) not in (2, 3) or not all(isinstance(it, str) for it in given):
        raise TypeError(f"fork takes (workspace, checkpoint) or (workspace, checkpoint, owner), not {fork!r}")
    if given[0] == workspace:
        raise InvalidRequest(f"the workspace {workspace!r} cannot be a fork of itself: use session.restore")
    return Source(*given)


def make(session: Session, connection: Connection, source: Source, like: Iterable[VariableInfo] = ()) -> None:
    """Makes the session's workspace that fork, unless it is already. It is sharded `like` those variables."""
    if control.beginning(connection) == "Empty":
        try:
            source = _create(session, source, {(it.name, it.shape): it.shards for it in like})
        except (InvalidRequest, GraphError):
            # Another program may have come first, and the workspace then says what it is.
            if control.beginning(connection) == "Empty":
                raise
    _check_is_fork(session, connection, source)


def _create(session: Session, source: Source, shards: dict[tuple[str, tuple[int, ...]], int]) -> Source:
    """Makes the variables in one step, so all of them or none. Gives the source by its id."""
    checkpoint, variables = session._contents(*source)
    if not variables:
        raise CheckpointError(f"the checkpoint {source.checkpoint!r} has no variable to fork")
    # A name may move meanwhile.
    source = source._replace(checkpoint=checkpoint.id)
    graph = Graph()
    first = from_checkpoint(source.workspace, checkpoint=source.checkpoint, owner=source.owner, state=False)
    first = dataclasses.replace(first, is_fork=True)
    for saved in variables:
        it = dataclasses.replace(saved, shards=shards.get((saved.name, saved.shape), saved.shards))
        # An optimizer's state is named after its variable, and lives with it.
        parent = graph.variables.get(it.name.rpartition("/")[0])
        with graph.place(near=parent if parent is not None and it.shards in (1, parent.shards) else None):
            graph.variable(it.name, it.shape, it.dtype, first, it.shards, copies=it.copies)._used_as(
                "Unknown"
            )
    session.compile([it[np.zeros(0, np.int64)] if it.shape else it for it in graph.variables.values()])
    note_change("the fork has been made")
    session._await_loads(None)
    return source


def _check_is_fork(session: Session, connection: Connection, source: Source) -> None:
    beginning = control.beginning(connection)
    wanted = f"a fork of {source.checkpoint!r} in {source.workspace!r}"
    if not isinstance(beginning, dict):
        raise InvalidRequest(f"the workspace {session.workspace!r} exists, and is not {wanted}")
    fork = beginning["Fork"]
    is_same = source.checkpoint in (fork["checkpoint"], *fork["names"])
    if source.workspace == fork["workspace"] and source.checkpoint != fork["checkpoint"]:
        # A fork outlasts its source. But while that has the name, the name means what it does there.
        with contextlib.suppress(CheckpointError, Denied):
            is_same = session._contents(*source)[0].id == fork["checkpoint"]
    if source.workspace != fork["workspace"] or not is_same:
        raise InvalidRequest(
            f"the workspace {session.workspace!r} is a fork of {fork['checkpoint']!r} in "
            f"{fork['workspace']!r}, and not {wanted}"
        )
