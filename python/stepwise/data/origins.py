"""Has a dataset's record of the files that were read go wherever its model's weights go.

Rule: before a compile makes weights from a checkpoint, that checkpoint's records are copied to
`NAME/inherited/TAG/`, and each dataset's `NAME/origin` is made anew to say so. Those are first values, as the
weights are, so saves, rollbacks, restores and forks treat them alike. An origin is *pending* until the
dataset's ledger has followed it. Weights whose record is not known never count as having read nothing.
"""

from __future__ import annotations

import contextlib
import contextvars
import dataclasses
import enum
import json
import re
from typing import TYPE_CHECKING, Any, NamedTuple

import numpy as np

from stepwise._graph.graph import Graph
from stepwise._session.arguments import NoSuchVariable
from stepwise._session.records import Provenance
from stepwise.data.ledger import Ledger, hash_of
from stepwise.data.state import Pass, State, mark_of
from stepwise.errors import CheckpointError, Denied, InvalidRequest
from stepwise.init import from_checkpoint

if TYPE_CHECKING:
    from collections.abc import Iterable

    from stepwise._session.base import Session
    from stepwise._session.built import BuiltStep
    from stepwise._session.records import SavedVariable, VariableInfo

Held = dict[str, Provenance | None]
"""A workspace's variables, with what each was copied from."""


class Record(enum.IntEnum):
    """What is known of the files that some weights had been trained on under a dataset's name."""

    EMPTY = 0
    COPIED = 1
    UNKNOWN = 2


class Origin(NamedTuple):
    """The last weights to have come into a workspace. The variable `NAME/origin` holds these numbers."""

    token: int = 0
    """The ledger has this once it has followed."""
    tag: int = 0
    """That of the weights' checkpoint, or 0 for any weights."""
    mark: int = 0
    """That of the dataset's own state when they came."""
    is_whole: int = False
    """Whether they are a whole model, and not some of one."""
    record: int = Record.EMPTY
    copy: int = 0
    """The tag under which their record is."""


def tag_of(provenance: Provenance | None) -> int:
    return hash_of(provenance) % 2**48


def folder_of(name: str, tag: int) -> str:
    """Where a dataset's copied record is. Release 0.3 gave it no tag."""
    return f"{name}/inherited/{tag:012x}" if tag else f"{name}/inherited"


def datasets_in(variables: Iterable[SavedVariable | VariableInfo]) -> set[str]:
    shapes = {it.name: it.shape for it in variables if it.dtype == "int64" and "/inherited/" not in it.name}
    names = (it.removesuffix("/position") for it in shapes if it.endswith("/position") and not shapes[it])
    declared = {it for it in names if shapes.get(f"{it}/order") == (len(Pass._fields),)}
    # Weights may have brought the record of a dataset that no graph has declared here.
    brought = (it for it in shapes if it.endswith("/origin") and shapes[it] == (len(Origin._fields),))
    return declared | {it.removesuffix("/origin") for it in brought}


def pending(
    session: Session, folder: str, own: State | None, held: Held, has_untagged: bool
) -> Origin | None:
    """The origin under a name, unless the ledger beside it has followed that."""
    origin = _last_origin(session, folder, held)
    if origin.token:
        return None if own and Ledger.followed_in(own.pages["files0"]) == origin.token else origin
    return Origin(is_whole=True, record=Record.COPIED) if has_untagged and not mark_of(own) else None


def _last_origin(session: Session, folder: str, held: Held) -> Origin:
    return Origin(*session.read(f"{folder}/origin").tolist()) if f"{folder}/origin" in held else Origin()


def carry(session: Session, built: BuiltStep) -> BuiltStep:
    """Prepares for the weights that compiling a step will make. Gives it with their checkpoints by id."""
    graph = built.graph
    if graph is None:
        return built
    for data in graph._datasets:
        session._notes.trained.setdefault(data.name, set()).update(data._model.trained)
    imports = {name: json.loads(source) for name, _, source in built.native.imports()}
    sources = {name: it["Checkpoint"] for name, it in imports.items() if "Checkpoint" in it}
    filed = {name for name, it in imports.items() if "File" in it}
    watched = [data.name for data in graph._datasets if data._options.only_new or filed]
    names = (name for name, _ in built.native.outline()[0]) if watched else sources
    if not (weights := [it for it in names if is_weight(graph, it)]):
        return built
    arrival = _Arrival(session, graph)
    missing, changed, has_model = [it for it in weights if it not in arrival.held], dict[str, str](), False
    for address in dict.fromkeys(_address(sources[it]) for it in missing if it in sources):
        try:
            checkpoint, contents = session._contents(*address)
        except (CheckpointError, Denied, InvalidRequest):
            # The compile says why.
            return built
        coming = [it for it in sources if it not in arrival.held and _address(sources[it]) == address]
        source = _Source(address[0], checkpoint.id, address[2], contents)
        has_model |= arrival.note(source, coming)
        changed |= {
            it: json.dumps({"Checkpoint": sources[it] | {"checkpoint": checkpoint.id}}) for it in coming
        }
    if missing and not has_model and not any(is_weight(graph, it) for it in arrival.held):
        for name in watched:
            arrival.note_cold(name)
    filed = {
        *filed.intersection(missing),
        *(it for it, at in arrival.held.items() if at and not at.workspace),
    }
    for name in watched if filed.intersection(weights, built.native.updated_variables()) else ():
        arrival.note_file(name)
    return dataclasses.replace(built, native=built.native.with_sources(changed)) if changed else built


def is_weight(graph: Graph, name: str) -> bool:
    """A fork's variables are of no known role. It takes the datasets along with all else."""
    variable = graph.variables.get(name)
    return variable is not None and variable.trainable and variable._role in (None, "Weight")


def _address(saved: dict[str, Any]) -> tuple[str, str | None, str | None]:
    return saved["workspace"], saved["checkpoint"], saved["owner"]


class _Source(NamedTuple):
    workspace: str
    checkpoint: str
    owner: str | None
    contents: list[SavedVariable]


class _Arrival:
    """Records in a workspace that some of a graph's weights are about to be made. It can be repeated."""

    def __init__(self, session: Session, graph: Graph) -> None:
        self._session, self._graph, variables = session, graph, session.variables()
        self.held: Held = {it.name: it.provenance for it in variables}
        self._datasets = datasets_in(variables) | {data.name for data in graph._datasets}
        self._tags = set[int]()
        """Those of the checkpoints that it has noted, whose weights are not held yet."""

    def _is_whole(self, source: _Source, coming: list[str]) -> bool:
        """Whether these variables are the first of a model that comes whole from the source."""
        graph, starts = self._graph, self._graph._warm_starts
        weights = [it for it in graph.variables if is_weight(graph, it)]
        sources = {it: starts.source_of(it).get("Checkpoint") for it in weights if it in starts}
        alike = [name for name, it in sources.items() if it and it["workspace"] == source.workspace]
        # The graph may have only a part of the workspace's model.
        states = tuple(f"{it}/" for it in weights)
        others = {
            at for it, at in self._models().items() if it not in graph.variables and not it.startswith(states)
        }
        is_model = any(is_warm for _, is_warm in starts.checkpoints(coming)) or (
            alike == weights and not others
        )
        return is_model and Provenance(*source[:2]) not in others and not any(it in self.held for it in alike)

    def _models(self) -> Held:
        """The variables that are no dataset's."""
        folders = tuple(f"{it}/" for it in self._datasets)
        return {
            it: at for it, at in self.held.items() if "/inherited/" not in it and not it.startswith(folders)
        }

    def note(self, source: _Source, coming: list[str]) -> bool:
        """Brings the records for these variables, and says whether they are a whole model."""
        tag, theirs = tag_of(Provenance(*source[:2])), datasets_in(source.contents)
        is_whole = self._is_whole(source, coming)
        for name in sorted(self._datasets | theirs):
            if not is_whole and self._is_spare(name, tag, coming, name in theirs):
                continue
            own = State.read(self._session, name, self.held)
            last = pending(self._session, name, own, self.held, f"{name}/inherited/position" in self.held)
            is_followed, last = last is None, last if last and self._stands(name, last) else None
            if last and last.tag == tag and not is_whole and last.mark == mark_of(own):
                continue
            origin = Origin(tag=tag, mark=mark_of(own), is_whole=is_whole)
            has_rival = last and last.is_whole and last.record != Record.EMPTY and last.tag != tag
            if name not in theirs:
                if not has_rival and (is_whole or not (origin.mark or last)):
                    is_unknown = is_whole and not theirs
                    self._set(name, origin._replace(record=Record.UNKNOWN) if is_unknown else origin)
                continue
            if is_followed and _last_origin(self._session, name, self.held).tag == tag:
                # A serial workspace that is made anew has the same ids for other checkpoints.
                for stale in [it for it in self.held if it.startswith(f"{folder_of(name, tag)}/")]:
                    self._drop(stale)
            record, copy = self._copy_record(source, name, tag)
            if not has_rival:
                self._set(name, origin._replace(record=record, copy=copy))
            elif is_whole and last and (record, copy) != (last.record, last.copy):
                self._set(name, Origin(record=Record.UNKNOWN))
        self._tags.add(tag)
        return is_whole

    def _is_spare(self, name: str, tag: int, coming: list[str], has_record: bool) -> bool:
        """Whether these are known not to be trained on the dataset, and bring no other record of it."""
        trained = self._session._notes.trained.get(name)
        if not trained or trained.intersection(coming):
            return False
        last = _last_origin(self._session, name, self.held)
        return not has_record or (bool(last.is_whole) and last.tag == tag)

    def note_file(self, name: str) -> None:
        """Weights come from a file, which does not say what they have been trained on."""
        if f"{name}/position" not in self.held:
            self._set(name, Origin(record=Record.UNKNOWN))

    def note_cold(self, name: str) -> None:
        """The new model has been trained on none of the files that the dataset has read."""
        own = State.read(self._session, name, self.held)
        last = pending(self._session, name, own, self.held, has_untagged=False)
        if mark_of(own) and not (last and self._stands(name, last)):
            self._set(name, Origin(mark=mark_of(own)))

    def _stands(self, name: str, origin: Origin) -> bool:
        """Whether the workspace still has any of its weights, or is about to."""
        tags = {origin.tag, *([tag_of(forked)] if (forked := self.held.get(f"{name}/origin")) else [])}
        return origin.tag in self._tags or any(tag_of(it) in tags for it in set(self._models().values()))

    def _copy_record(self, source: _Source, name: str, tag: int) -> tuple[int, int]:
        """Copies what the source's weights have read, which it may only have inherited itself."""
        folder = folder_of(name, tag)
        self._copy(source, name, folder)
        own, untagged = State.read(self._session, folder, self.held), f"{name}/inherited/position"
        last = pending(
            self._session, folder, own, self.held, any(it.name == untagged for it in source.contents)
        )
        # It may have been renamed there, and has not been checked against the other datasets' records.
        others = (
            it for it in source.contents if last and it.name.endswith(f"{folder_of('', last.tag)}/order")
        )
        if last and last.record == Record.EMPTY and not mark_of(own) and any(others):
            return Record.UNKNOWN, 0
        if last is None or (last.record == Record.EMPTY and not last.mark):
            return Record.COPIED, tag
        if last.copy == tag:
            return Record.UNKNOWN, 0
        # Other weights there may have been trained by the source's own record.
        if not last.is_whole or mark_of(own):
            is_same = last.record == Record.COPIED and self._mark_in(source, name, last.copy) == last.mark
            return (Record.COPIED, tag) if is_same else (Record.UNKNOWN, 0)
        if last.record == Record.COPIED:
            self._mark_in(source, name, last.copy)
        return last.record, last.copy

    def _mark_in(self, source: _Source, name: str, tag: int) -> int:
        """Copies a record that the source has inherited, and gives its mark."""
        self._copy(source, folder := folder_of(name, tag), folder)
        return mark_of(State.read(self._session, folder, self.held))

    def _copy(self, source: _Source, folder: str, target: str) -> None:
        pattern = re.compile(rf"{re.escape(folder)}(/(position|order|origin|files-?\d+|taken(-\d+)?))")
        workspace, checkpoint, owner, contents = source
        self._make(
            {
                target + part[1]: (
                    it.shape,
                    from_checkpoint(workspace, it.name, checkpoint, state=False, owner=owner),
                )
                for it in contents
                if (part := pattern.fullmatch(it.name)) and target + part[1] not in self.held
            }
        )

    def _set(self, name: str, origin: Origin) -> None:
        last, own = _last_origin(self._session, name, self.held), State.read(self._session, name, self.held)
        if last[1:] == origin[1:] and pending(self._session, name, own, self.held, has_untagged=False):
            return
        token = hash_of([last.token, origin])
        self._drop(f"{name}/origin")
        self._make({f"{name}/origin": ((len(origin),), np.array(origin._replace(token=token), np.int64))})
        # The meanings of a source's columns matter for as long as its weights are here.
        tags = {origin.tag, origin.copy, *self._tags} | {
            tag_of(at) for it, at in self.held.items() if "/inherited/" not in it
        }
        for copied in filter(
            None, map(re.compile(rf"{re.escape(name)}/inherited/(\w+)/.*").fullmatch, [*self.held])
        ):
            if origin.tag and int(copied[1], 16) not in tags:
                self._drop(copied[0])

    def _drop(self, name: str) -> None:
        if name in self.held:
            # Another session may be making the same weights.
            with contextlib.suppress(NoSuchVariable):
                self._session._drop(name)
            del self.held[name]

    def _make(self, wanted: dict[str, tuple[tuple[int, ...], Any]]) -> None:
        def declare() -> list[Any]:
            graph = Graph(copies=self._graph.copies)
            graph._side_effects.update(wanted)
            for name, (shape, init) in wanted.items():
                graph.variable(name, shape, "int64", init, trainable=False)._used_as("State")
            return [it[:0] if it.shape else it for it in graph.variables.values()]

        if wanted:
            self._session.compile(contextvars.Context().run(declare))
            self.held |= dict.fromkeys(wanted)
