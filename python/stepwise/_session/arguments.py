"""Checks the variables, rows and checkpoints that a session's calls are given."""

from __future__ import annotations

from typing import Any

import numpy as np

from stepwise import _core
from stepwise._graph.variable import Variable
from stepwise._session.records import (
    Checkpoint,
    VariableInfo,
)
from stepwise.errors import InvalidRequest


class NoSuchVariable(InvalidRequest):
    """The workspace has no variable of that name."""


def name_of(variable: Variable | str) -> str:
    if not isinstance(variable, Variable | str):
        raise TypeError(
            f"{variable!r} is not a variable or its name. To compute a tensor, fetch it in a step"
        )
    return variable if isinstance(variable, str) else variable.name


def checked_name(name: str) -> str:
    """A name that a checkpoint may have."""
    if not isinstance(name, str):
        raise TypeError(f"a checkpoint's name must be a str, not {name!r}")
    _core.Interpreter.check_checkpoint_name(name)
    return name


def id_of(checkpoint: Checkpoint | str, call: str) -> str:
    if not isinstance(checkpoint, Checkpoint | str):
        raise TypeError(f"{call} takes one of session.checkpoints(), or its id or name, not {checkpoint!r}")
    return checkpoint if isinstance(checkpoint, str) else checkpoint.id


def declared(variable: Variable) -> VariableInfo:
    """A variable that is still to be made, so that a call can refuse its arguments before it makes that."""
    return VariableInfo(variable.name, variable.dtype, variable.shape, homes=())


def find(variables: list[VariableInfo], name: str) -> VariableInfo:
    for info in variables:
        if info.name == name:
            return info
    raise NoSuchVariable(f"the workspace has no variable {name!r}")


def checked_rows(info: VariableInfo, rows: Any, verb: str = "read of") -> range | np.ndarray:
    """Consecutive rows as a range, or else checked int64 ids."""
    if rows is None:
        return range(info.shape[0] if info.shape else 1)
    if not info.shape:
        raise InvalidRequest(f"{verb} '{info.name}': a scalar has no rows")
    if isinstance(rows, slice) and (span := range(info.shape[0])[rows]).step == 1:
        return span
    ids = np.arange(*rows.indices(info.shape[0])) if isinstance(rows, slice) else np.asarray(rows)
    if ids.size and ids.dtype.kind not in "iu":
        raise InvalidRequest(f"{verb} '{info.name}': rows must be integers, not {ids.dtype}")
    outside = ids[(ids < 0) | (ids >= info.shape[0])]
    if outside.size:
        raise InvalidRequest(
            f"{verb} '{info.name}': row {outside[0]} is out of range for {info.shape[0]} rows"
        )
    return ids.astype(np.int64)
