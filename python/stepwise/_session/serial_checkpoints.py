"""The checkpoints of serial sessions, and how a warm start or a fork finds another session's."""

from __future__ import annotations

import json
import os
import weakref
from typing import Any, NamedTuple, Protocol

import numpy as np

from stepwise import _core
from stepwise._session.kept import Kept
from stepwise._session.records import (
    Checkpoint,
    Provenance,
    VariableInfo,
)
from stepwise.errors import (
    CheckpointError,
)


class Done(NamedTuple):
    step: int
    fingerprint: int


class Saved(NamedTuple):
    checkpoint: Checkpoint
    variables: _core.Interpreter
    keys: dict[str, Done]
    ids: dict[str, int]
    copied: dict[str, Provenance | None]
    infos: list[VariableInfo]

    def is_same(self, other: Saved) -> bool:
        return (self.checkpoint.step, self.ids) == (other.checkpoint.step, other.ids)


class Holder(Protocol):
    """A serial session. One that is closed has no interpreter."""

    _interpreter: _core.Interpreter | None
    _saved: Kept[Saved]


# Stands in for a cluster's workspaces, for `sw.init.from_checkpoint`.
sessions: weakref.WeakValueDictionary[str, Holder] = weakref.WeakValueDictionary()


def saved_in(session: Holder | None, workspace: str, checkpoint: str | None) -> Saved:
    if session is None or session._interpreter is None:
        raise CheckpointError(f"there is no workspace '{workspace}' to start from")
    if (saved := session._saved.get(checkpoint)) is None:
        lack = f"no checkpoint '{checkpoint}'" if checkpoint else "never been saved"
        raise CheckpointError(f"the workspace '{workspace}' has {lack}")
    return saved


def _find_saved(workspace: str, checkpoint: str | None) -> Saved | None:
    session = sessions.get(workspace)
    return None if session is None else session._saved.get(checkpoint)


def provenance_of(source: dict[str, Any]) -> Provenance:
    """Of a native source that has just been read."""
    if saved := source.get("Checkpoint"):
        workspace = saved["workspace"]
        found = saved_in(sessions.get(workspace), workspace, saved["checkpoint"])
        return Provenance(workspace, found.checkpoint.id)
    path = source["File"]["path"]
    return Provenance(None, "" if path.startswith("s3://") else str(os.stat(path).st_mtime_ns))


def source_initializers(step: _core.Step) -> dict[str, Any]:
    """As in `Explanation`."""
    found = {}
    for name, _, encoded in step.imports():
        source = json.loads(encoded).get("Checkpoint")
        saved = source and _find_saved(source["workspace"], source["checkpoint"])
        if saved and (init := saved.variables.random_initializer(source["variable"])):
            found[name] = init
    return found


def saved_value(
    is_optional: bool, workspace: str, variable: str, checkpoint: str | None, owner: str | None
) -> np.ndarray | str | None:
    """A variable in a checkpoint of the newest serial session on that workspace, which must still be open.

    A string says why it cannot be had. Serial sessions have no users, so any `owner` will do.
    """
    try:
        saved = saved_in(sessions.get(workspace), workspace, checkpoint)
    except CheckpointError as error:
        return str(error)
    if any(info.name == variable for info in variables_of(saved.variables)):
        return saved.variables.read(variable, None)
    if is_optional:
        return None
    return f"the checkpoint '{saved.checkpoint.id}' of '{workspace}' has no variable '{variable}'"


def variables_of(interpreter: _core.Interpreter) -> list[VariableInfo]:
    return [VariableInfo.from_wire(fields) for fields in interpreter.variables()]
