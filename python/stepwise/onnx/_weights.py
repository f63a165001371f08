"""Which of a model's initializers are parameters, and which are embedding tables. ONNX does not say."""

from __future__ import annotations

import math
import re
from collections.abc import Iterable, Mapping
from typing import Any

import numpy as np
from onnx import ModelProto

from stepwise.onnx._support import walk

SHARD_BYTES = 32 << 20
SIGNATURE = "pkg.torch.export.ExportedProgram.graph_signature"
FOLDED_FROM = "pkg.onnxscript.optimizer.folded_from"


def parameters(proto: ModelProto, arrays: Mapping[str, np.ndarray]) -> set[str]:
    """The initializers that should be trained."""
    floats = {name: x for name, x in arrays.items() if x.dtype.kind == "f"}
    if marked := set(re.findall(r"PARAMETER target='([^']*)'", note(proto.graph, SIGNATURE))):
        # The exporter gives a transposed weight and attention's fixed scale the same kind of name.
        sources = _folded_from(proto)
        if found := {name for name in floats if marked & {name, *sources.get(name, ())}}:
            return found
    else:
        floats = {name: floats[name] for name in floats.keys() - constants(proto, floats)}
    norms = [node for node in walk(proto.graph.node) if node.op_type == "BatchNormalization"]
    statistics = {name for node in norms for name in node.input[3:]}
    return {name for name, x in floats.items() if x.ndim and np.isfinite(x).all()} - statistics


def constants(proto: ModelProto, names: Iterable[str]) -> set[str]:
    """Those initializers that the exporter's notes show to be of the module's code, and not of its state."""
    signature, sources = note(proto.graph, SIGNATURE), _folded_from(proto)
    state = set(re.findall(r"(?:PARAMETER|BUFFER) target='([^']*)'(?! persistent=False)", signature))
    return {name for name in names if signature and state.isdisjoint([name, *sources.get(name, ())])}


def _folded_from(proto: ModelProto) -> dict[str, list[str]]:
    return {it.name: re.findall(r"'([^']*)'", note(it, FOLDED_FROM)) for it in proto.graph.value_info}


def note(part: Any, key: str) -> str:
    """What an exporter wrote on a part of a model, or nothing."""
    return next((note.value for note in part.metadata_props if note.key == key), "")


def shard_tables(proto: ModelProto, arrays: Mapping[str, np.ndarray], count: int | None) -> dict[str, int]:
    """The shards of each float initializer whose rows a `Gather` picks."""
    gathers = [node for node in walk(proto.graph.node) if node.op_type == "Gather"]
    picked = {
        name for node in gathers if not any(axis.i for axis in node.attribute) for name in node.input[:1]
    }
    tables = {name: x for name, x in arrays.items() if name in picked and x.dtype.kind == "f" and x.ndim}
    return {
        name: max(1, min(math.ceil(x.nbytes / SHARD_BYTES) if count is None else count, len(x)))
        for name, x in tables.items()
    }
