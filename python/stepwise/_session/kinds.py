"""Holds a step's tables to the kinds that they have in the workspace, or in the source that they start from.

These checks come before the compile, so that a step which is refused makes no variable.
"""

from __future__ import annotations

import contextlib
import contextvars
import functools
import json
from collections.abc import Callable, Mapping
from typing import TYPE_CHECKING, Any

import numpy as np

from stepwise._graph import by_key, hashed_tables
from stepwise._graph.graph import Graph
from stepwise._graph.insertion import INSERTED_KEYS
from stepwise._graph.origin import graph_error
from stepwise._graph.tables import KEYS, Declared, is_by_key
from stepwise.errors import CheckpointError, Denied, GraphError, InvalidRequest
from stepwise.init import from_checkpoint, from_file

if TYPE_CHECKING:
    from stepwise._graph.variable import Variable
    from stepwise._session.base import Session
    from stepwise._session.built import BuiltStep
    from stepwise._session.records import SavedVariable, VariableInfo
    from stepwise.keyed import KeyedEmbedding

_LOST_KEYS = "a table by key, whose rows mean nothing without their keys. Use sw.nn.KeyedEmbedding or keyed="
_INSERT = "Give it trained vectors with the table's insert(session, keys, rows)"


def refuse_other_kinds(session: Session, built: BuiltStep) -> None:
    """Refuses a step that would give a table's rows to other ids than they were trained for."""
    if (graph := built.graph) is None:
        return
    hashed_tables.note_found(session, map(graph.variables.__getitem__, built.declared))
    operations = {name for name, _ in built.native.operations()}
    names = [it for it in built.declared if _is_table(graph.variables[it], operations)]
    if not (tables := [it for it in map(graph.variables.__getitem__, names) if it._role in (None, "Weight")]):
        return
    held = {it.name: it for it in session._catalog()}
    sources = {name: json.loads(source) for name, _, source in built.native.imports()}

    @functools.cache
    def contents(*address: Any) -> dict[str, SavedVariable]:
        # The compile itself says what is wrong with a source.
        with contextlib.suppress(CheckpointError, Denied, InvalidRequest):
            return {it.name: it for it in session._contents(*address)[1]}
        return {}

    for table in tables:
        source = {} if table.name in held else sources.get(table.name, {})
        problem = _in_workspace(table, held, bool(source))
        if not problem and (saved := source.get("Checkpoint")):
            variables = contents(saved["workspace"], saved["checkpoint"], saved["owner"])
            problem = _in_checkpoint(session, table, saved, variables)
        if not problem and "File" in source and _is_plain(table) and _has_keys(session, **source["File"]):
            problem = f"it starts from {_LOST_KEYS}"
        if not problem and table.name in graph._upkeeps:
            problem = _without_keys(session, built, graph._upkeeps[table.name].table, held, sources)
        if not problem and _lacks_record(table, held, sources.get(table.name, {}), contents):
            problem = (
                "release 0.2 made it, and did not record how ids were hashed to its rows. Under another hash "
                "nearly every id would get another's row. If every count and offset is as it was then, set "
                "`graph.hashes_unchanged = True` before the compile, which then records them"
            )
        if problem:
            raise graph_error(f"variable {table.name!r}", problem)


def refuse_write_by_row(name: str, named: Mapping[str, Declared], is_one_number: bool) -> None:
    """The rows of a table by key are in no order that a user's arrays have, and a key may lose its row."""
    table = next((it for it in (name, name.removesuffix(KEYS)) if is_by_key(it, named)), None)
    if table is not None and not is_one_number:
        raise graph_error(
            f"write to '{name}'", f"{table!r} is a table by key, and this goes by row. {_INSERT}"
        )


def drop_left_indexes(session: Session) -> None:
    """Follows a restore. A plain table that it, or an unfinished one, brought back must keep no index."""
    held = {it.name: it for it in session.variables()}
    tables = {it for it in held if is_by_key(it, held) and not held[it + KEYS].provenance}
    saved = {it.name for it in session.saved_variables()} if tables else set()
    # The losses come last, since listing them costs every step that was ever undone.
    if tables := {it for it in tables & saved if it + KEYS not in saved}:
        for name in sorted(tables & {name for loss in session.losses() for name in loss.undone_drops}):
            session._drop(name + KEYS)


def _is_table(variable: Variable, operations: set[str]) -> bool:
    if variable.name in variable.graph._upkeeps or f"gather from '{variable.name}'" in operations:
        return True
    may_be = variable.ndim == 2 and "gather" in operations
    return may_be and bool(variable._nodes.native.id_sources(variable._index, {})[-1])


def _is_plain(table: Variable) -> bool:
    return table.ndim == 2 and not is_by_key(table.name, table.graph.variables)


def _in_workspace(table: Variable, held: dict[str, VariableInfo], is_warm: bool) -> str | None:
    index = table.name + KEYS
    has_index = index in held and is_by_key(table.name, {table.name: table, index: held[index]})
    if table.name in table.graph._upkeeps and table.name in held and index not in held:
        return "the workspace has it as a plain table, whose rows have no keys. Drop it, with its state"
    if has_index and _is_plain(table):
        return f"the workspace has it as {_LOST_KEYS}. If it is one no more, call session.drop({index!r})"
    if has_index and is_warm:
        return f"its rows would come from its source, but not its keys: call session.drop({index!r})"
    return None


def _without_keys(
    session: Session,
    built: BuiltStep,
    table: KeyedEmbedding,
    held: dict[str, VariableInfo],
    sources: dict[str, Any],
) -> str | None:
    """Whether a table by key would begin with values that no key can find."""
    index, info = table.keys.name, held.get(table.keys.name)
    if info is None and (file := sources.get(index, {}).get("File")):
        copy = _scratch(session, table.keys.shape, from_file(file["path"], file["tensor"]), table.keys.shards)
        try:
            session.compile(copy[np.zeros(0, "int64")])
        except (GraphError, Denied):
            # The compile itself says what is wrong with a source.
            return None
        try:
            is_lost = by_key.has_lost_keys(functools.partial(session.read, copy), len(copy))
        finally:
            session._drop(copy.name)
        return (
            f"its file's keys are not in their buckets, and would give zeroes. {_INSERT}" if is_lost else None
        )
    is_copy = index in sources if info is None else info.provenance is not None
    is_frozen = table._began_frozen and not table.weight.trainable
    if is_copy or not (is_frozen or table._has_trained_rows):
        return None
    if (admitted := f"{table.name}/admitted") in held and session.read(admitted):
        return None
    looks_up = any(name == f"find_keys in '{index}'" for name, _ in built.native.operations())
    if not looks_up or any(it.name == table.name + INSERTED_KEYS for it in built.feeds):
        return None
    loss = (
        "no step gives a frozen one any" if is_frozen else "without an init= the module's rows look trained"
    )
    return f"a table by key begins with no keys, and {loss}. {_INSERT}"


def _lacks_record(
    table: Variable,
    held: dict[str, VariableInfo],
    source: dict[str, Any],
    contents: Callable[..., dict[str, SavedVariable]],
) -> bool:
    """Whether only the user knows a table's hash. This tells one of 0.2's before any variable is made."""
    graph, info, saved = table.graph, held.get(table.name), source.get("Checkpoint")
    if graph.hashes_unchanged or not table.trainable or table.name + hashed_tables.RECORD in held:
        return False
    is_old = info is not None and info._is_of_0_2
    if saved and not is_old and (info is None or info.provenance):
        checkpoint = info.provenance.version if info and info.provenance else saved["checkpoint"]
        variables, name = contents(saved["workspace"], checkpoint, saved["owner"]), saved["variable"]
        is_old = (
            name in variables and variables[name]._is_of_0_2 and name + hashed_tables.RECORD not in variables
        )
    return is_old and hashed_tables.is_directly_hashed(table)


def _in_checkpoint(
    session: Session, table: Variable, saved: dict[str, Any], variables: dict[str, SavedVariable]
) -> str | None:
    name, record = saved["variable"], variables.get(saved["variable"] + hashed_tables.RECORD)
    if _is_plain(table) and is_by_key(name, variables):
        return f"it starts from {_LOST_KEYS}"
    if record is None or name not in variables or variables[name].shape[:1] == table.shape[:1]:
        return None
    # A graph that shows the hash has chosen a fit for it, and is then compared with the record.
    if any(hashed_tables.hashes_of(table)):
        return None
    fit = table.graph._warm_starts.fit_of(table.name)
    if fit != "Corner" and "Repeat" not in fit:
        return None
    first = from_checkpoint(saved["workspace"], record.name, saved["checkpoint"], owner=saved["owner"])
    copy, rows = _scratch(session, record.shape, first), variables[name].shape[0]
    hashes = [it for it in hashed_tables.hashes_in(session.read(copy), rows) if not it.is_fixed(rows)]
    session._drop(copy.name)
    if hashes and fit == "Corner":
        return "ids are hashed to its source's rows, so it can gain rows only by 'repeat' or sw.init.columns"
    if any(it.reserve != fit["Repeat"]["reserved"] for it in hashes):
        return "its source has reserved rows, which must not be repeated: look it up before it is first used"
    return None


def _has_keys(session: Session, path: str, tensor: str) -> bool:
    """Only the shards' machines need see the file. So it asks them for the index, in a shape none has."""
    try:
        session.compile(_scratch(session, (0, 0, 0), from_file(path, tensor + KEYS)))
    except (GraphError, Denied) as error:
        return "does not fit" in str(error)
    return False


def _scratch(session: Session, shape: tuple[int, ...], first: Any, shards: int = 1) -> Variable:
    name = session._key(None, "source")
    made = contextvars.Context().run(Graph().variable, name, shape, "int64", first, shards)
    return made._used_as("State")
