"""What a program does with its inputs, whatever the names and the order of its nodes."""

from __future__ import annotations

import hashlib
import re
from typing import Any

from stepwise.torch._program import Program, Ref, Type, refs_in

_MOVES = re.compile(
    r"getitem|aten\.(_to_copy|alias|cat|clone|expand|gather|index|index_select|permute|select|slice|split\w*"
    r"|squeeze|unsqueeze|view)\..*"
)


def formulas(program: Program) -> tuple[list[str], dict[str, str]]:
    """A digest of each output and of each buffer's new value. Equal digests are of equal operations."""
    known = {name: f"input {at}" for at, name in enumerate(program.inputs)}
    known |= {name: f"weight {own}" for name, own in program.weights.items()}
    known |= {
        name: _digest(f"{x.dtype}{x.shape}".encode() + x.tobytes()) for name, x in program.constants.items()
    }

    def spelt(value: Any) -> str:
        if isinstance(value, Ref):
            return known[value.name]
        return f"[{', '.join(map(spelt, value))}]" if isinstance(value, list) else repr(value)

    for node in program.nodes:
        known[node.name] = _digest(f"{node.op}{spelt(node.args)}".encode())
    return list(map(spelt, program.outputs)), {name: spelt(it) for name, it in program.mutations.items()}


def carriers_of_integers(program: Program) -> set[int]:
    """The positions of the inputs whose own elements it takes for integers, as it does ids."""
    carried = {name: {at} for at, name in enumerate(program.inputs)}
    found = set[int]()
    for node in (it for it in program.nodes if _MOVES.fullmatch(it.op)):
        carried[node.name] = {at for name in refs_in(node.args[0]) for at in carried.get(name, ())}
        if isinstance(node.result, Type) and node.result.dtype.startswith("int"):
            found |= carried[node.name]
    return found


def _digest(data: bytes) -> str:
    return hashlib.sha256(data).hexdigest()
