"""Keeps training from passing over an old variable of a buffer that it takes for a constant.

Exports would have that variable, and a server could not tell it from one that training used.
"""

from __future__ import annotations

import contextlib
from collections.abc import Callable, Mapping
from typing import TYPE_CHECKING

import numpy as np

from stepwise._graph.origin import graph_error
from stepwise.errors import CheckpointError, Denied, InvalidRequest

if TYPE_CHECKING:
    import stepwise as sw
    from stepwise._session.built import BuiltStep

HAS_CHANGED = "/has_changed"


def refuse_stale(
    constants: Callable[[], Mapping[sw.Variable, np.ndarray]], session: sw.Session, step: BuiltStep, _: object
) -> None:
    """`constants` gives the value of each such buffer, by its variable."""
    folded = [
        it for it in constants().items() if step.trainings and it[0].name + HAS_CHANGED in step.declared
    ]
    held = {info.name for info in session.variables()} if folded else set()
    for variable, value in folded:
        name = variable.name
        # If another graph has changed it, the step itself says so.
        if not (name in held or _is_in_source(session, variable)) or session.read(name + HAS_CHANGED):
            continue
        old = session.read(variable if name not in held else name)
        if name not in held:
            session._drop(name)
        if not np.array_equal(old, value, equal_nan=True):
            advice = f"call session.drop({name!r})" if name in held else "name it in the warm start's new="
            raise graph_error(
                "PyTorch module",
                f"the buffer {name!r} is not persistent and so is taken for a constant, but a variable of "
                f"that name has another value, which a server would load. To use the module's, {advice}. To "
                "use the variable's, make the buffer persistent",
            )


def _is_in_source(session: sw.Session, variable: sw.Variable) -> bool:
    """Whether a program that reads the variable would get an earlier night's."""
    if saved := variable.graph._warm_starts.own_checkpoint(variable.name):
        with contextlib.suppress(CheckpointError, Denied, InvalidRequest):
            _, contents = session._contents(saved["workspace"], saved["checkpoint"], saved["owner"])
            return any((it.name, it.shape) == (saved["variable"], variable.shape) for it in contents)
    return False
