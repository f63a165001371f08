"""`session.grow`: which variables grow with a table, and what each becomes."""

from __future__ import annotations

import dataclasses
import re
import secrets
from typing import NamedTuple

import numpy as np

from stepwise._graph import delays
from stepwise._graph.arguments import as_int
from stepwise._graph.graph import Graph
from stepwise._graph.hashed_tables import RECORD, hashes_in, hashes_of
from stepwise._graph.origin import graph_error
from stepwise._graph.tables import KEYS, is_by_key, parts_of
from stepwise._graph.variable import Variable
from stepwise._session.records import VariableInfo
from stepwise.init import REPEAT, from_checkpoint

_MOST_FACTOR = 4096
_OLD_STATE = re.compile(r"/(momentum|(row_)?adagrad|adam_[mv]|used|pending(_rows)?_\d+)")
"""What the package kept for each row before variables had roles, or leaders told them."""
_STAND_IN = "~growing-"
"""How the name of a stand-in begins. Exports leave such variables out."""


class Growth(NamedTuple):
    """A table and then its state, each with its rows but the `reserved` ones repeated `factor` times."""

    variables: list[VariableInfo]
    factor: int
    reserved: int
    word: str
    """Tells this growth's stand-ins from every other variable."""

    def shape(self, info: VariableInfo) -> tuple[int, ...]:
        return (self.reserved + (info.shape[0] - self.reserved) * self.factor, *info.shape[1:])

    def shards(self, info: VariableInfo) -> int:
        """What has a line for each bucket has its table's shards, as far as there are buckets for them."""
        table = self.variables[0]
        is_capped = info.shards == info.shape[0] < table.shape[0]
        return max(info.shards, min(table.shards, self.shape(info)[0])) if is_capped else info.shards

    def repeat(self, value: np.ndarray) -> np.ndarray:
        return np.concatenate([value, *[value[self.reserved :]] * (self.factor - 1)])

    def stand_in(self, name: str) -> str:
        """What a grown variable is called until it takes the old one's place."""
        return f"{_STAND_IN}{self.word}/{name}"

    def declare_stand_ins(self, workspace: str, checkpoint: str, owner: str | None) -> list[Variable]:
        graph, made = Graph(), list[Variable]()
        for info in self.variables:
            init = from_checkpoint(workspace, info.name, checkpoint, REPEAT, owner=owner)
            init = dataclasses.replace(init, reserved=self.reserved)
            name, copies = self.stand_in(info.name), 1 + min(1, max(map(len, info.standbys), default=0))
            with graph.place(near=made[0] if made else None):
                made.append(
                    graph.variable(name, self.shape(info), info.dtype, init, self.shards(info), copies=copies)
                )
        return [it._used_as("Unknown") for it in made]


def stands_in_for(name: str) -> str | None:
    """The variable that this one was made to replace, if it is the stand-in of any growth."""
    return name.partition("/")[2] if name.startswith(_STAND_IN) else None


def reserve_of(table: VariableInfo, record: np.ndarray | None, given: int | None) -> int:
    """The rows that are not to be repeated. `record` is the value of any `NAME/hashed`."""
    hashes = [] if record is None else hashes_in(record, table.shape[0])
    if not (hashes := [it for it in hashes if not it.is_fixed(table.shape[0])]):
        return given or 0
    first, *others = hashes
    if others or first.buckets != table.shape[0] or given not in (None, first.reserve):
        raise graph_error(
            f"growth of {table.name!r}",
            f"repeating keeps ids' values only if all are hashed alike to its {table.shape[0]} rows, with "
            f"any `reserve` that is given here, and they are for {' and '.join(map(str, hashes))}",
        )
    return first.reserve


def plan(table: VariableInfo, variables: list[VariableInfo], factor: int, reserved: int) -> Growth:
    operation = f"growth of {table.name!r}"
    if not table.shape or not table.shape[0]:
        raise graph_error(operation, "it has no rows to repeat")
    by_row, by_bucket = followers(table, variables)
    return Growth(
        [table, *by_row, *by_bucket],
        as_int(factor, operation, "the factor", range(1, _MOST_FACTOR + 1)),
        as_int(reserved, operation, "reserve", range(1 if by_bucket else table.shape[0])),
        secrets.token_hex(4),
    )


def without_other_weights(variables: list[VariableInfo], table: Variable | str) -> list[VariableInfo]:
    """Leaves out weights that are only named after the table, and their state. Its graph knows them."""
    if isinstance(table, str):
        return variables
    upkeep, native = table.graph._upkeeps.get(table.name), table._nodes.native
    state = {it.name for it in upkeep.state()} if upkeep else set()
    slots = {table._nodes.value(it.slots) for it in upkeep.lookups} if upkeep else set()
    own_ids, own_hashes = native.id_sources(table._index, {})[-1], hashes_of(table)[1]

    def stands_alone(variable: Variable) -> bool:
        is_weight = variable._role == "Weight" or (variable._role is None and variable.trainable)
        if not is_weight or variable.name in state or variable.shape[:1] != table.shape[:1]:
            return False
        if not (ids := native.id_sources(variable._index, {})[-1]):
            return variable._role == "Weight"
        # One that the table's own ids look up, as a bias may be, grows with it.
        hashes = hashes_of(variable)[1]
        return slots.isdisjoint(ids) if upkeep else hashes != own_hashes or not (hashes or ids & own_ids)

    parts = parts_of(table.name, table.graph.variables).values()
    weights = tuple(f"{it.name}/" for it in parts if stands_alone(it))
    return [it for it in variables if not f"{it.name}/".startswith(weights)]


def refuse_doubtful(growth: Growth, table: Variable | str) -> None:
    """Only a graph tells state that a program keeps by hand from a weight that is named after the table."""
    info, *others = growth.variables
    for it in others:
        part = it.name.removeprefix(info.name)
        is_state = it._role in ("State", "Sparse") or (it._role == "Unknown" and _OLD_STATE.fullmatch(part))
        is_declared = isinstance(table, Variable) and it.name in table.graph.variables
        if not (is_state or is_declared or it.shape[:1] != info.shape[:1]):
            raise graph_error(
                f"growth of {info.name!r}",
                f"{it.name!r} has as many rows, and may belong with the table's or be a weight of its own. "
                "Pass the table itself, from a graph that uses both",
            )


def followers(
    table: VariableInfo, variables: list[VariableInfo]
) -> tuple[list[VariableInfo], list[VariableInfo]]:
    """The variables `NAME/...` with a row for each of a table's rows, and those with one for each bucket."""
    named = {it.name: it for it in variables}
    state = parts_of(table.name, named)
    state = {part: it for part, it in state.items() if not f"{part}/".startswith(f"{RECORD}/")}
    state.pop(delays.RECORD, None)
    is_keyed = is_by_key(table.name, named)
    by_bucket = [state[part] for part in (KEYS, "/sightings") if is_keyed and part in state]
    return [it for it in state.values() if it.shape[:1] == table.shape[:1]], by_bucket
