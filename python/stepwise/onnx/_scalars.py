"""Keeps a scalar that one load has trained from being taken for a constant by another.

A file need not say which of its scalars are weights, so the same one can be either, as `trainable` has it.
"""

from __future__ import annotations

import contextlib
import json
from collections.abc import Iterable, Mapping
from typing import TYPE_CHECKING, Any

from stepwise._graph.origin import graph_error
from stepwise.errors import CheckpointError, Denied, InvalidRequest

if TYPE_CHECKING:
    from stepwise._session.base import Session
    from stepwise._session.built import BuiltStep


def refuse_trained(constants: Mapping[str, str], held: Iterable[Any], holder: str) -> None:
    """`constants` has the scalars' own names, by those that they would have among the variables `held`."""
    if found := sorted(constants[it.name] for it in held if it.name in constants and not it.shape):
        raise graph_error(
            "ONNX model",
            f"{holder} has variables for the scalars {found!s:.300}, which this load takes from the file. "
            "List them in trainable=, and to freeze one set model.variables[name].trainable = False. If "
            "they are another model's, give this one a prefix",
        )


def refuse_trained_in_step(
    constants: Mapping[str, str], session: Session, step: BuiltStep, _: object
) -> None:
    """The same for a step's workspace, and for the checkpoints that its variables start from."""
    refuse_trained(constants, session._catalog(), "the workspace")
    sources = (json.loads(source).get("Checkpoint") for _, _, source in step.native.imports())
    for address in {(it["workspace"], it["checkpoint"], it["owner"]) for it in sources if it}:
        # A source may go once its variables have been made.
        with contextlib.suppress(CheckpointError, Denied, InvalidRequest):
            refuse_trained(constants, session._contents(*address)[1], f"the warm start from {address[0]!r}")
